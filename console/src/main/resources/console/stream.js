// The stream page: follows one shard, and shows its newest changes.

import { ApiError, parseExactJson, sendRequest } from "./api.js";
import { createTable, getElement, showMessage } from "./dom.js";
import { formatMap, formatVertexName } from "./values.js";

const MAX_ROW_COUNT = 200;
const RENDER_INTERVAL_MS = 200;
const RETRY_DELAY_MS = 1000;
const TEMPORARY_CODES = ["UNAVAILABLE", "NO_QUORUM", "OVERLOADED"];
const COLUMNS = ["Sequence", "Committed", "Operation", "Element", "Before", "After", "Cause"];

const followButton = getElement("follow", HTMLButtonElement);
const stopButton = getElement("stop", HTMLButtonElement);
const status = getElement("stream-status", HTMLElement);

export function initializeStreamPage() {
  getElement("stream-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    followStream();
  });
}

async function followStream() {
  const controller = new AbortController();
  stopButton.onclick = () => controller.abort();
  [followButton.disabled, stopButton.disabled] = [true, false];
  /** @type {string[][]} */
  const rows = [];
  let changeCount = 0;
  let renderedCount = -1;
  let notice = "";
  const onLateStart = () => {
    notice = " It connected late, so changes that followed the click on Follow may be missing.";
  };
  const render = () => {
    if (renderedCount !== changeCount) {
      renderedCount = changeCount;
      getElement("changes", HTMLElement).replaceChildren(createTable(COLUMNS, rows.toReversed()));
    }
  };
  const timer = setInterval(render, RENDER_INTERVAL_MS);
  try {
    for await (const line of readLinesWithRetries(controller.signal, onLateStart)) {
      if (line.type === "change") {
        changeCount++;
        rows.push(formatChange(line));
        rows.splice(0, rows.length - MAX_ROW_COUNT);
      }
      const limit = changeCount > MAX_ROW_COUNT ? `; the newest ${MAX_ROW_COUNT} are shown` : "";
      showMessage(status, `Following. ${changeCount} changes${limit}.${notice}`);
    }
    showMessage(status, `Stopped after ${changeCount} changes.${notice}`);
  } catch (error) {
    showMessage(status, error);
  } finally {
    clearInterval(timer);
    render();
    [followButton.disabled, stopButton.disabled] = [false, true];
  }
}

/**
 * Resumes after the last line's token when the connection fails, until `signal` aborts.
 *
 * @param {AbortSignal} signal
 * @param {() => void} onLateStart called if an attempt fails before it has fixed the position `latest`
 * @returns {AsyncGenerator<any>}
 */
async function* readLinesWithRetries(signal, onLateStart) {
  const shard = getElement("shard", HTMLInputElement).value;
  const parameters = new URLSearchParams({ from: getElement("from", HTMLSelectElement).value });
  for (const label of getElement("labels", HTMLInputElement).value.split(",")) {
    if (label.trim()) {
      parameters.append("label", label.trim());
    }
  }
  while (!signal.aborted) {
    try {
      for await (const line of readLines(
        await sendRequest(`shards/${shard}/changes?${parameters}`, undefined, signal),
      )) {
        if (line.type === "error") {
          throw new ApiError(line.error);
        }
        parameters.delete("from");
        parameters.set("token", line.token);
        yield line;
      }
    } catch (error) {
      // A failed connection is a TypeError.
      const isTemporary =
        error instanceof ApiError
          ? TEMPORARY_CODES.includes(error.code)
          : error instanceof TypeError;
      if (!isTemporary && !signal.aborted) {
        throw error;
      }
    }
    if (!signal.aborted) {
      const hasPosition = parameters.get("from") !== "latest";
      if (!hasPosition) {
        onLateStart();
      }
      const message = hasPosition
        ? "The stream is interrupted; resuming…"
        : "The stream has not started, and will omit the changes until it does; connecting…";
      showMessage(status, new Error(message));
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}

/**
 * @param {Response} response
 * @returns {AsyncGenerator<any>}
 */
async function* readLines(response) {
  const reader = /** @type {ReadableStream<BufferSource>} */ (response.body)
    .pipeThrough(new TextDecoderStream())
    .getReader();
  let partialLine = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const lines = (partialLine + chunk.value).split("\n");
    partialLine = lines.pop() ?? "";
    yield* lines.map(parseExactJson);
  }
}

/**
 * @param {any} change
 * @returns {string[]}
 */
function formatChange({ sequence, commit_time_ms, operation, vertex, edge, before, after, cause }) {
  return [
    sequence.text,
    new Date(Number(commit_time_ms.text)).toISOString(),
    operation,
    vertex
      ? formatVertexName(vertex)
      : `${formatVertexName(edge.source)} ${edge.label} ${formatVertexName(edge.target)} ${edge.key}`,
    before ? formatMap(before) : "",
    after ? formatMap(after) : "",
    cause,
  ];
}
