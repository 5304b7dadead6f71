// The query page: runs a Cypher statement, and shows its result as a graph or a table.

import { ApiError, runCypher } from "./api.js";
import { createTable, getElement, showMessage } from "./dom.js";
import { drawElements } from "./graph.js";
import { collectElements, formatValue } from "./values.js";

/** @import { CypherResult } from "./api.js" */

const MAX_ROW_COUNT = 1000;

/** A fast statement ends between the clicks of a double click. */
const DOUBLE_CLICK_MS = 500;

const form = getElement("query-form", HTMLFormElement);
const statement = getElement("statement", HTMLTextAreaElement);
const runButton = getElement("run", HTMLButtonElement);
const cancelButton = getElement("cancel", HTMLButtonElement);
const graphChoice = getElement("show-graph", HTMLInputElement);
const tableChoice = getElement("show-table", HTMLInputElement);
const tableView = getElement("table-view", HTMLElement);
const status = getElement("query-status", HTMLElement);
const allowWrites = getElement("allow-writes", HTMLInputElement);

/** The last statement that was allowed to write. */
let lastWrite = { text: "", startMs: -Infinity };

export function initializeQueryPage() {
  runButton.addEventListener("click", (event) => {
    const isRepeat =
      event.detail > 1 ||
      (statement.value === lastWrite.text &&
        performance.now() - lastWrite.startMs < DOUBLE_CLICK_MS);
    if (isRepeat && allowWrites.checked) {
      event.preventDefault();
    }
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runStatement();
  });
  form.addEventListener("change", showChosenView);
  statement.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      event.preventDefault();
      if (!event.repeat) {
        runButton.click();
      }
    }
  });
}

function showChosenView() {
  getElement("graph-view", HTMLElement).hidden = !graphChoice.checked;
  tableView.hidden = graphChoice.checked;
}

/**
 * A browser sends a request again if a reused connection closes without a response. A page without
 * TLS lacks `crypto.randomUUID`.
 *
 * @returns {string}
 */
function createRequestId() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

async function runStatement() {
  const isReadOnly = !allowWrites.checked;
  const controller = new AbortController();
  cancelButton.onclick = () => controller.abort(new Error("Cancelled."));
  [runButton.disabled, cancelButton.disabled] = [true, false];
  tableView.replaceChildren();
  drawElements(collectElements(null));
  showMessage(status, "Running…");
  const startMs = performance.now();
  if (!isReadOnly) {
    lastWrite = { text: statement.value, startMs };
  }
  try {
    const result = await runCypher(
      { statement: statement.value, read_only: isReadOnly, request_id: createRequestId() },
      controller.signal,
    );
    showResult(result, Math.round(performance.now() - startMs));
  } catch (error) {
    const isOutcomeUnknown = !isReadOnly && error instanceof Error && !(error instanceof ApiError);
    showMessage(
      status,
      isOutcomeUnknown
        ? new Error(`${error.message} Some or all of its writes may have been applied.`)
        : error,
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
