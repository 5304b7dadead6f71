package io.raftgraph.cli.bulk;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.raftgraph.bulk.conversion.ImportSource;
import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.bulk.table.JsonLinesTable;
import io.raftgraph.bulk.write.ImportTotals;
import io.raftgraph.cli.common.OutputOptions;
import java.nio.file.Path;
import java.util.List;

/** Prints the types and totals of an import. */
record ImportReport(OutputOptions output, List<ImportSource> sources) {
  void printTypes() {
    if (output.isJson()) {
      return;
    }
    for (ImportSource source : sources) {
      output.getWriter().println(source.getFile().path() + ": " + source.getRowCount() + " rows");
      source
          .getPropertyTypes()
          .forEach(
              (name, type) ->
                  output
                      .getWriter()
                      .println("  " + InvalidRowException.quoteText(name) + ": " + type));
    }
  }

  void printTotals(ImportTotals totals, boolean isDryRun, Path rejectsPath) {
    if (output.isJson()) {
      output.getWriter().println(toJson(totals, rejectsPath).put("dry_run", isDryRun));
      return;
    }
    String accepted =
        isDryRun
            ? totals.validatedCount + " valid (dry run: nothing was written)"
            : totals.createdCount
                + " created, "
                + totals.updatedCount
                + " updated, "
                + totals.unchangedCount
                + " unchanged";
    output
        .getWriter()
        .println(
            totals.getRowCount()
                + " rows: "
                + accepted
                + ", "
                + totals.rejectedCount
                + " rejected");
    if (totals.rejectedCount > 0) {
      output.getWriter().println("The rejected rows are in " + rejectsPath);
    }
  }

  private ObjectNode toJson(ImportTotals totals, Path rejectsPath) {
    ObjectNode report =
        JsonLinesTable.MAPPER.createObjectNode().put("row_count", totals.getRowCount());
    report.setAll(JsonLinesTable.MAPPER.<ObjectNode>valueToTree(totals));
    if (totals.rejectedCount > 0) {
      report.put("rejects_file", rejectsPath.toString());
    }
    ArrayNode files = report.putArray("files");
    for (ImportSource source : sources) {
      files
          .addObject()
          .put("file", source.getFile().path().toString())
          .put("row_count", source.getRowCount())
          .putPOJO("types", source.getPropertyTypes());
    }
    return report;
  }
}
