package io.raftgraph.cypher.parser;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.TokenStream;
import org.antlr.v4.runtime.atn.ATNConfig;
import org.antlr.v4.runtime.atn.ATNConfigSet;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.dfa.DFAState;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser;

/**
 * The generated parser with bounds on its recursion, its lookahead and its shared cache. Every
 * keyword is also a valid name, so counting tokens cannot bound the nesting of {@code CASE}.
 */
final class BoundedParser extends Cypher5Parser {
  /** A level of brackets takes up to 17 rules. */
  private static final int MAX_RULE_DEPTH = 18 * StatementParser.MAX_NESTING;

  private static final int MAX_PREDICTION_STEPS = 3_000_000;
  private static final int MAX_CACHED_CONFIGURATIONS = 500_000;

  private static volatile PredictionCache sharedCache = new PredictionCache();

  private int ruleDepth;

  BoundedParser(TokenStream tokens) {
    super(tokens);
    setInterpreter(new BoundedSimulator(getSharedCache()));
  }

  private static PredictionCache getSharedCache() {
    if (sharedCache.configurationCount.get() > MAX_CACHED_CONFIGURATIONS) {
      sharedCache = new PredictionCache();
    }
    return sharedCache;
  }

  @Override
  public void enterRule(ParserRuleContext context, int state, int ruleIndex) {
    if (++ruleDepth > MAX_RULE_DEPTH) {
      throw createRefusal();
    }
    super.enterRule(context, state, ruleIndex);
  }

  @Override
  public void exitRule() {
    ruleDepth--;
    super.exitRule();
  }

  private CypherException createRefusal() {
    return new CypherException(
        ErrorKind.STATEMENT_TOO_COMPLEX,
        "The statement is too deeply nested or too ambiguous to parse",
        Syntax.getPosition(getCurrentToken()));
  }

  /** Replaces the library's static cache, which grows with every new statement shape. */
  private static final class PredictionCache {
    final DFA[] automata =
        IntStream.range(0, _ATN.getNumberOfDecisions())
            .mapToObj(decision -> new DFA(_ATN.getDecisionState(decision), decision))
            .toArray(DFA[]::new);
    final PredictionContextCache contexts = new PredictionContextCache();
    final AtomicInteger configurationCount = new AtomicInteger();
  }

  private final class BoundedSimulator extends ParserATNSimulator {
    private final PredictionCache cache;
    private int stepCount;

    BoundedSimulator(PredictionCache cache) {
      super(BoundedParser.this, _ATN, cache.automata, cache.contexts);
      this.cache = cache;
    }

    @Override
    protected void closure_(
        ATNConfig configuration,
        ATNConfigSet configurations,
        Set<ATNConfig> visited,
        boolean collectPredicates,
        boolean fullContext,
        int depth,
        boolean treatEofAsEpsilon) {
      if (++stepCount > MAX_PREDICTION_STEPS) {
        throw createRefusal();
      }
      super.closure_(
          configuration,
          configurations,
          visited,
          collectPredicates,
          fullContext,
          depth,
          treatEofAsEpsilon);
    }

    @Override
    protected DFAState addDFAState(DFA automaton, DFAState state) {
      cache.configurationCount.addAndGet(state.configs.size());
      return super.addDFAState(automaton, state);
    }
  }
}
