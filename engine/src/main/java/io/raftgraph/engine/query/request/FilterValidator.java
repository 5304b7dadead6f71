package io.raftgraph.engine.query.request;

import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Value;
import java.util.List;

/** Validates one {@link Filter} and bounds its size. */
public final class FilterValidator {
  private static final int MAX_DEPTH = 16;

  /** Counts nested filters and operands. */
  private static final int MAX_TERM_COUNT = 1024;

  private static final int MAX_BYTES = 64 << 10;

  private final String field;
  private int termCount;

  private FilterValidator(String field) {
    this.field = field;
  }

  public static void validate(Filter filter, String field) {
    QueryValidator.requireAtMost(filter.getSerializedSize(), MAX_BYTES, field, "bytes");
    new FilterValidator(field).validateFilter(filter, 1);
  }

  private void validateFilter(Filter filter, int depth) {
    QueryValidator.requireAtMost(depth, MAX_DEPTH, field, "levels");
    countTerm();
    int oldTermCount = termCount;
    validateOperands(filter);
    if (termCount > oldTermCount || filter.hasExists() || filter.hasIn()) {
      QueryValidator.validateText(
          filter.getProperty(), Limits.MAX_PROPERTY_NAME_BYTES, field, ".property");
    } else {
      QueryValidator.require(
          filter.getProperty().isEmpty()
              && (filter.getAndCount() > 0 || filter.hasOr() || filter.hasNot()),
          field,
          "needs a property with eq, ne, lt, lte, gt, gte, starts_with, exists or in; or one of or, not and a non-empty and");
    }
    validateFilters(filter.getAndList(), depth + 1);
    validateFilters(filter.getOr().getFiltersList(), depth + 1);
    if (filter.hasNot()) {
      validateFilter(filter.getNot(), depth + 1);
    }
  }

  private void validateFilters(List<Filter> filters, int depth) {
    for (int index = 0; index < filters.size(); index++) {
      validateFilter(filters.get(index), depth);
    }
  }

  private void validateOperands(Filter filter) {
    if (filter.hasEq()) {
      validateValue(filter.getEq());
    }
    if (filter.hasNe()) {
      validateValue(filter.getNe());
    }
    if (filter.hasLt()) {
      validateBound(filter.getLt());
    }
    if (filter.hasLte()) {
      validateBound(filter.getLte());
    }
    if (filter.hasGt()) {
      validateBound(filter.getGt());
    }
    if (filter.hasGte()) {
      validateBound(filter.getGte());
    }
    if (filter.hasStartsWith()) {
      validateValue(filter.getStartsWith());
      QueryValidator.require(
          filter.getStartsWith().hasStringValue(), field, "needs a string for starts_with");
    }
    if (filter.hasIn()) {
      filter.getIn().getValuesList().forEach(this::validateValue);
    }
  }

  private void validateBound(Value value) {
    validateValue(value);
    QueryValidator.require(
        !value.hasBooleanValue() && !value.hasListValue(),
        field,
        "needs a number or a string for lt, lte, gt and gte");
  }

  private void validateValue(Value value) {
    countTerm();
    QueryValidator.require(
        value.getKindCase() != Value.KindCase.KIND_NOT_SET,
        field,
        "compares with null; use exists: false instead");
    QueryValidator.require(
        Double.isFinite(value.getDoubleValue()), field, "has a number that is not finite");
  }

  private void countTerm() {
    QueryValidator.requireAtMost(++termCount, MAX_TERM_COUNT, field, "conditions and values");
  }
}
