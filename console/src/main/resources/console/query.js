// The query page: runs a Cypher statement, and shows its result as a graph or a table.

import { ApiError, runCypher } from "./api.js";
import { createTable, getElement, showMessage } from "./dom.js";
import { drawElements } from "./graph.js";
import { collectElements, formatValue } from "./values.js";

/** @import { CypherResult } from "./api.js" */

const MAX_ROW_COUNT = 1000;

const form = getElement("query-form", HTMLFormElement);
const statement = getElement("statement", HTMLTextAreaElement);
const runButton = getElement("run", HTMLButtonElement);
const cancelButton = getElement("cancel", HTMLButtonElement);
const graphChoice = getElement("show-graph", HTMLInputElement);
const tableChoice = getElement("show-table", HTMLInputElement);
const tableView = getElement("table-view", HTMLElement);
const status = getElement("query-status", HTMLElement);

export function initializeQueryPage() {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runStatement();
  });
  form.addEventListener("change", showChosenView);
  statement.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      event.preventDefault();
      runButton.click();
    }
  });
}

function showChosenView() {
  getElement("graph-view", HTMLElement).hidden = !graphChoice.checked;
  tableView.hidden = graphChoice.checked;
}

async function runStatement() {
  const isReadOnly = !getElement("allow-writes", HTMLInputElement).checked;
  const controller = new AbortController();
  cancelButton.onclick = () => controller.abort(new Error("Cancelled."));
  [runButton.disabled, cancelButton.disabled] = [true, false];
  tableView.replaceChildren();
  drawElements(collectElements(null));
  showMessage(status, "Running…");
  const startMs = performance.now();
  try {
    const result = await runCypher(
      { statement: statement.value, read_only: isReadOnly },
      controller.signal,
    );
    showResult(result, Math.round(performance.now() - startMs));
  } catch (error) {
    const isOutcomeUnknown = !isReadOnly && error instanceof Error && !(error instanceof ApiError);
    showMessage(
      status,
      isOutcomeUnknown ? new Error(`${error.message} Its writes may still be applied.`) : error,
    );
  } finally {
    [runButton.disabled, cancelButton.disabled] = [false, true];
  }
}

/**
 * @param {CypherResult} result
 * @param {number} elapsedMs
 */
function showResult(result, elapsedMs) {
  const { columns, rows, counters, notifications, plan } = result;
  const elements = collectElements(rows);
  (elements.vertices.size > 0 ? graphChoice : tableChoice).checked = true;
  showChosenView();
  tableView.replaceChildren(
    plan
      ? createTable(
          ["Plan"],
          plan.map((line) => [line]),
        )
      : createTable(
          columns,
          rows.slice(0, MAX_ROW_COUNT).map((row) => row.map(formatValue)),
        ),
  );
  const messages = [
    `${rows.length} ${rows.length === 1 ? "row" : "rows"} in ${elapsedMs} ms.`,
    ...(rows.length > MAX_ROW_COUNT ? [`The table shows the first ${MAX_ROW_COUNT}.`] : []),
    ...drawElements(elements),
    ...Object.entries(counters ?? {})
      .filter(([, count]) => count.text !== "0")
      .map(([name, count]) => `${name.replace("_", " ")}: ${count}.`),
    ...notifications.map((notification) => notification.description),
  ];
  showMessage(status, messages.join(" "));
}
