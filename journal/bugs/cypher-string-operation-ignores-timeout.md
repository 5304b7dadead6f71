# Cypher's string operations ignored the timeout and cancellation

- Found by: independent Cypher tester (model), by reading the code.
- Showed as: With a timeout of 0.7 s, seven statements still ran after 5 s: regular expressions such as `'' =~ '(|)(|)…b'`, `toUpper` and `toLower` of 2^18 to 2^20 times `ß`, `İ` or `Σ`, and `CONTAINS` with a part of 4 MiB.
- Cause: Only `charAt` charged a match, but the JDK can backtrack exponentially without reading a character. Its case conversion is quadratic for those characters. A chunk of the substring search compared up to 4,096 times the part's length.
- Fix: `RegularExpression` inserts empty lookaheads, which call the input's `length()`. Case conversion runs in chunks with context. The search's chunks shrink as the part grows.
- Not chosen, and not tried: RE2/J, which lacks the lookarounds and backreferences that Neo4j's users have.
- Test: `TextBudgetTest`, which also compares random patterns and strings with the plain JDK.
