# A keyless JSON Lines import read the whole history of its sources

- Found by: independent import tester (model).
- Showed as: 64 rows beside 64,000 wide edges took over 65 s instead of 3.5 s.
- Cause: A regression of the match of retimed edges: any string property made the import read all timestamps.
- Fix: Only an empty string in a row does; the case now takes 2.9 s. Such files, and those with decimals in strings, still read the history.
- Test: `ImportHistoryIT.jsonRowWithAStringDoesNotReadEarlierEdges` allows 5 traversals beside 20,000 earlier edges. Without the fix there are 21.
