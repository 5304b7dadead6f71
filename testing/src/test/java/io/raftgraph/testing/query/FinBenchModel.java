package io.raftgraph.testing.query;

import static java.util.Objects.requireNonNull;

import io.raftgraph.testing.query.FinBenchGraph.Link;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Computes the rows of each FinBench read from plain lists, without the server's operators. */
final class FinBenchModel {
  static final long THRESHOLD = 20_000;

  private final FinBenchGraph graph;
  private final String account;
  private final String otherAccount;
  private final String person;
  private final String otherPerson;
  private final String loan;

  FinBenchModel(FinBenchGraph graph, int index, int otherIndex) {
    this.graph = graph;
    this.account = "account-" + index;
    this.otherAccount = "account-" + otherIndex;
    this.person = "person-" + index;
    this.otherPerson = "person-" + otherIndex;
    this.loan = "loan-" + index;
  }

  /** Returns a row in which all integers are longs. */
  static List<Object> createRow(Object... values) {
    return Stream.of(values)
        .<Object>map(value -> value instanceof Integer number ? Long.valueOf(number) : value)
        .toList();
  }

  static double computeRatio(long numerator, long denominator) {
    return denominator == 0 ? -1 : (double) numerator / denominator;
  }

  Stream<List<Object>> computeRows(String read) {
    return switch (read) {
      case "simple-1" ->
          Stream.of(
              createRow(
                  graph.getProperty(account, "createTime"),
                  graph.isBlocked(account),
                  graph.getProperty(account, "type")));
      case "simple-2" ->
          Stream.of(summarizeLinks(findSent(account)), summarizeLinks(findReceived(account)));
      case "simple-3" ->
          Stream.of(
              createRow(
                  computeRatio(
                      keepLarge(findReceived(account))
                          .map(Link::source)
                          .filter(graph::isBlocked)
                          .count(),
                      findReceived(account).count())));
      case "simple-4" -> rankByAmount(keepLarge(findSent(account)), Link::target);
      case "simple-5" -> rankByAmount(keepLarge(findReceived(account)), Link::source);
      case "simple-6" ->
          findReceived(account)
              .flatMap(link -> findSent(link.source()))
              .map(Link::target)
              .filter(key -> graph.isBlocked(key) && !key.equals(account))
              .distinct()
              .sorted()
              .map(FinBenchModel::createRow);
      case "complex-1" -> findBlockedMedia();
      case "complex-2" -> findUpstreamLoans();
      case "complex-3" ->
          Stream.of(
              createRow(
                  computeDistances(Stream.of(account), Integer.MAX_VALUE, this::findSent)
                      .getOrDefault(otherAccount, -1)));
      case "complex-4" -> findTriangles();
      case "complex-5" -> findSimpleTraces();
      case "complex-6" ->
          rankByAmount(
                  keepLarge(graph.findIncoming(account, "withdraw"))
                      .filter(link -> keepLarge(findReceived(link.source())).count() > 3),
                  Link::source)
              .map(
                  row ->
                      createRow(
                          row.get(0), sumLarge(findReceived((String) row.get(0))), row.get(2)));
      case "complex-7" ->
          Stream.of(
              createRow(
                  keepLarge(findReceived(account)).map(Link::source).distinct().count(),
                  keepLarge(findSent(account)).map(Link::target).distinct().count(),
                  computeRatio(sumLarge(findReceived(account)), sumLarge(findSent(account)))));
      case "complex-8" -> traceLoan();
      case "complex-9" -> Stream.of(computeLoanRatios());
      case "complex-10" -> Stream.of(createRow(computeSimilarity()));
      case "complex-11" -> Stream.of(sumGuaranteedLoans());
      case "complex-12" ->
          rankByAmount(
              findOwnedAccounts().stream()
                  .flatMap(this::findSent)
                  .filter(
                      link ->
                          graph
                              .findIncoming(link.target(), "own")
                              .anyMatch(own -> own.source().startsWith("company"))),
              Link::target);
      default -> throw new IllegalArgumentException("unknown read " + read);
    };
  }

  private Stream<List<Object>> findBlockedMedia() {
    return graph.findTraces().stream()
        .filter(trace -> trace.getFirst().source().equals(account))
        .flatMap(
            trace ->
                graph
                    .findIncoming(trace.getLast().target(), "signIn")
                    .filter(link -> graph.isBlocked(link.source()))
                    .map(
                        link ->
                            createRow(
                                link.target(),
                                trace.size(),
                                link.source(),
                                graph.getProperty(link.source(), "type"))))
        .distinct()
        .sorted(
            compareDescending(1)
                .reversed()
                .thenComparing(compareText(0))
                .thenComparing(compareText(2)));
  }

  private Stream<List<Object>> findUpstreamLoans() {
    return graph.findTraces().stream()
        .filter(trace -> findOwnedAccounts().contains(trace.getLast().target()))
        .flatMap(trace -> graph.findIncoming(trace.getFirst().source(), "deposit"))
        .collect(
            Collectors.groupingBy(
                Link::target, Collectors.mapping(Link::source, Collectors.toSet())))
        .entrySet()
        .stream()
        .map(
            loans ->
                createRow(
                    loans.getKey(),
                    graph.sumProperty(loans.getValue(), "loanAmount"),
                    graph.sumProperty(loans.getValue(), "balance"),
                    loans.getValue().size()))
        .sorted(compareDescending(1).thenComparing(compareText(0)));
  }

  private Stream<List<Object>> findTriangles() {
    if (findTransfers(account, otherAccount).findAny().isEmpty()) {
      return Stream.empty();
    }
    return findReceived(account)
        .map(Link::source)
        .distinct()
        .sorted(
            Comparator.<String>comparingLong(third -> -sumAmounts(findTransfers(third, account)))
                .thenComparingLong(third -> -sumAmounts(findTransfers(otherAccount, third)))
                .thenComparing(Comparator.naturalOrder()))
        .filter(third -> findTransfers(otherAccount, third).findAny().isPresent())
        .map(
            third ->
                createRow(
                    third,
                    summarizeLinks(findTransfers(third, account)),
                    summarizeLinks(findTransfers(otherAccount, third))));
  }

  private Stream<List<Object>> findSimpleTraces() {
    return graph.findTraces().stream()
        .filter(trace -> findOwnedAccounts().contains(trace.getFirst().source()))
        .map(
            trace ->
                createRow(
                    Stream.concat(
                            Stream.of(trace.getFirst().source()), trace.stream().map(Link::target))
                        .toArray()))
        .filter(row -> Set.copyOf(row).size() == row.size())
        .distinct()
        .sorted(Comparator.comparingInt(row -> -row.size()));
  }

  private Stream<List<Object>> traceLoan() {
    Function<String, Stream<Link>> findOutflows =
        source ->
            Stream.concat(findSent(source), graph.findOutgoing(source, "withdraw"))
                .filter(
                    link -> 4 * link.amount() > findReceived(source).mapToLong(Link::amount).sum());
    Map<String, Integer> senders =
        computeDistances(graph.findOutgoing(loan, "deposit").map(Link::target), 2, findOutflows);
    return senders.keySet().stream()
        .flatMap(findOutflows)
        .collect(Collectors.groupingBy(Link::target))
        .values()
        .stream()
        .map(
            links ->
                createRow(
                    links.getFirst().target(),
                    computeRatio(
                        links.stream().mapToLong(Link::amount).sum(),
                        (Long) graph.getProperty(loan, "loanAmount")),
                    2
                        + links.stream()
                            .mapToInt(link -> requireNonNull(senders.get(link.source())))
                            .min()
                            .orElseThrow()))
        .sorted(
            compareDescending(2).thenComparing(compareDescending(1)).thenComparing(compareText(0)));
  }

  private List<Object> computeLoanRatios() {
    long deposited = sumLarge(graph.findIncoming(account, "deposit"));
    long sent = sumLarge(findSent(account));
    return createRow(
        computeRatio(deposited, sumLarge(graph.findOutgoing(account, "repay"))),
        computeRatio(deposited, sent),
        computeRatio(sumLarge(findReceived(account)), sent));
  }

  private double computeSimilarity() {
    Set<String> first =
        graph.findOutgoing(person, "invest").map(Link::target).collect(Collectors.toSet());
    Set<String> second =
        graph.findOutgoing(otherPerson, "invest").map(Link::target).collect(Collectors.toSet());
    return Math.max(
        0,
        computeRatio(
            first.stream().filter(second::contains).count(),
            Stream.concat(first.stream(), second.stream()).distinct().count()));
  }

  private List<Object> sumGuaranteedLoans() {
    Set<String> loans =
        computeDistances(
                graph.findOutgoing(person, "guarantee").map(Link::target),
                Integer.MAX_VALUE,
                key -> graph.findOutgoing(key, "guarantee"))
            .keySet()
            .stream()
            .flatMap(key -> graph.findOutgoing(key, "apply"))
            .map(Link::target)
            .collect(Collectors.toSet());
    return createRow(graph.sumProperty(loans, "loanAmount"), loans.size());
  }

  private static Map<String, Integer> computeDistances(
      Stream<String> starts, int maxDistance, Function<String, Stream<Link>> findLinks) {
    Map<String, Integer> distances = new HashMap<>();
    List<String> frontier = starts.toList();
    for (int distance = 0; distance <= maxDistance && !frontier.isEmpty(); distance++) {
      for (String key : frontier) {
        distances.put(key, distance);
      }
      frontier =
          frontier.stream()
              .flatMap(findLinks)
              .map(Link::target)
              .filter(key -> !distances.containsKey(key))
              .distinct()
              .toList();
    }
    return distances;
  }

  private List<String> findOwnedAccounts() {
    return graph.findOutgoing(person, "own").map(Link::target).toList();
  }

  private Stream<Link> findSent(String key) {
    return graph.findOutgoing(key, "transfer");
  }

  private Stream<Link> findReceived(String key) {
    return graph.findIncoming(key, "transfer");
  }

  private Stream<Link> findTransfers(String source, String target) {
    return findSent(source).filter(link -> link.target().equals(target));
  }

  private static Stream<Link> keepLarge(Stream<Link> links) {
    return links.filter(link -> link.amount() > THRESHOLD);
  }

  private static long sumLarge(Stream<Link> links) {
    return sumAmounts(keepLarge(links));
  }

  private static long sumAmounts(Stream<Link> links) {
    return links.mapToLong(Link::amount).sum();
  }

  /** Returns the count, the sum and the maximum, which is -1 without links. */
  private static List<Object> summarizeLinks(Stream<Link> links) {
    var amounts = links.mapToLong(Link::amount).summaryStatistics();
    return createRow(amounts.getCount(), amounts.getSum(), Math.max(-1, amounts.getMax()));
  }

  /** Returns rows of a key, a count and a sum. */
  private static Stream<List<Object>> rankByAmount(
      Stream<Link> links, Function<Link, String> getKey) {
    return links
        .collect(Collectors.groupingBy(getKey, Collectors.summarizingLong(Link::amount)))
        .entrySet()
        .stream()
        .map(
            group ->
                createRow(group.getKey(), group.getValue().getCount(), group.getValue().getSum()))
        .sorted(compareDescending(2).thenComparing(compareText(0)));
  }

  private static Comparator<List<Object>> compareDescending(int column) {
    return Comparator.comparingDouble(row -> -((Number) row.get(column)).doubleValue());
  }

  private static Comparator<List<Object>> compareText(int column) {
    return Comparator.comparing(row -> (String) row.get(column));
  }
}
