// The cluster page: problems, nodes, consumer lag, running queries and shards.

import { sendRequest } from "./api.js";
import { createElement, createTable, getElement, showMessage } from "./dom.js";

/** @import { Content } from "./dom.js" */

/**
 * The displayed fields of the responses in cluster.proto, group.proto and activity.proto.
 *
 * @typedef {{node: number, role: string, lag_entries: number, sequence: number}} Replica
 * @typedef {{shard: number, leader: number, replicas: Replica[]}} Shard
 * @typedef {{id: number, rack: string, grpc_address: string, reachable: boolean, draining: boolean, traversal_index?: {state: string}}} NodeStatus
 * @typedef {{problems: {severity: string, description: string, remedy: string}[], nodes: NodeStatus[], shards: Shard[]}} Status
 * @typedef {{lag_changes: number, lag_ms: number, expired: boolean, error?: object}} GroupShard
 * @typedef {{id: string, node: number, principal: string, method: string, age_ms: number, edges_examined: number, statement?: string, start?: {label: string, key: string}}} Read
 */

const REFRESH_INTERVAL_MS = 2000;

/** Each group takes a call that asks every shard. */
const MAX_GROUP_COUNT = 50;

const GROUP_REFRESH_INTERVAL_MS = 10_000;
const MAX_READ_COUNT = 50;

/** @type {Set<() => void>} */
const wakeUps = new Set();

const readTable = createTable(["Node", "Principal", "Age, ms", "Edges", "Query", ""], []);
const readNotices = createElement("div");
const readView = createElement("div", readTable, readNotices);

/** @type {Map<string, HTMLTableRowElement>} */
const readRowsById = new Map();

export function initializeClusterPage() {
  refreshRepeatedly(["problems", "nodes", "shards"], renderStatus, REFRESH_INTERVAL_MS);
  refreshRepeatedly(["groups"], renderGroups, GROUP_REFRESH_INTERVAL_MS);
  refreshRepeatedly(["reads"], renderReads, REFRESH_INTERVAL_MS);
}

export function refreshClusterPage() {
  wakeUps.forEach((wakeUp) => wakeUp());
}

/**
 * Each part needs another role, so each shows its own error. An error replaces outdated content.
 *
 * @param {string[]} ids
 * @param {() => Promise<Content[]>} render returns the content of each of `ids`
 * @param {number} intervalMs
 */
async function refreshRepeatedly(ids, render, intervalMs) {
  for (;;) {
    const { promise, resolve } = Promise.withResolvers();
    const wakeUp = () => resolve(null);
    wakeUps.add(wakeUp);
    if (!getElement("cluster-page", HTMLElement).hidden && !document.hidden) {
      const contents = await render().catch((error) =>
        ids.map(() => {
          const message = createElement("span");
          showMessage(message, error);
          return message;
        }),
      );
      ids.forEach((id, index) => {
        const [container, content] = [getElement(id, HTMLElement), contents[index]];
        // Moving an element would drop its focus, and a click in progress.
        if (!(content instanceof Node && container.contains(content))) {
          container.replaceChildren(createElement("div", content));
        }
      });
    }
    setTimeout(wakeUp, intervalMs);
    await promise;
    wakeUps.delete(wakeUp);
  }
}

/**
 * @param {string} method
 * @param {object} [request]
 * @returns {Promise<any>}
 */
async function callMethod(method, request = {}) {
  return (await sendRequest(method, request, AbortSignal.timeout(15_000))).json();
}

/**
 * @param {string[]} columns
 * @param {Content[][]} rows
 * @param {string[]} [notices]
 * @returns {Content}
 */
function createList(columns, rows, notices = []) {
  return createElement(
    "div",
    rows.length === 0 ? "None." : createTable(columns, rows),
    ...notices.map((text) => createElement("p", text)),
  );
}

/** @returns {Promise<Content[]>} */
async function renderStatus() {
  /** @type {Status} */
  const { problems, nodes, shards } = await callMethod("status");
  return [
    createList(
      ["Severity", "Problem", "Remedy"],
      problems.map((problem) => [problem.severity, problem.description, problem.remedy]),
    ),
    createList(
      ["Node", "Rack", "Address", "State", "Leaders", "Replicas", "Traversal index"],
      nodes.map((node) => [
        node.id,
        node.rack,
        node.grpc_address,
        (node.reachable ? "up" : "unreachable") + (node.draining ? ", draining" : ""),
        shards.filter((shard) => shard.leader === node.id).length,
        shards.filter((shard) => shard.replicas.some((replica) => replica.node === node.id)).length,
        node.traversal_index?.state.toLowerCase() ?? "",
      ]),
    ),
    createList(
      ["Shard", "Leader", "Changes", "Replicas"],
      shards.map(({ shard, leader, replicas }) => [
        shard,
        leader || "none",
        Math.max(0, ...replicas.map((replica) => replica.sequence)),
        replicas.map(formatReplica).join(", "),
      ]),
    ),
  ];
}

/**
 * @param {Replica} replica
 * @returns {string}
 */
function formatReplica({ node, role, lag_entries }) {
  return `${node} ${role.toLowerCase()}${lag_entries > 0 ? ` (${lag_entries} entries behind)` : ""}`;
}

/** @returns {Promise<Content[]>} */
async function renderGroups() {
  /** @type {{groups: {group: string, member_count: number}[]}} */
  const { groups } = await callMethod("list_groups");
  const rows = [];
  for (const { group, member_count } of groups.slice(0, MAX_GROUP_COUNT)) {
    /** @type {{shards: GroupShard[]}} */
    const { shards } = await callMethod("describe_group", { group });
    rows.push([
      group,
      member_count,
      shards.reduce((sum, shard) => sum + shard.lag_changes, 0),
      (Math.max(0, ...shards.map((shard) => shard.lag_ms)) / 1000).toFixed(1),
      shards.filter((shard) => shard.expired).length,
      shards.filter((shard) => shard.error).length,
    ]);
  }
  const columns = [
    "Group",
    "Members",
    "Lag, changes",
    "Lag, s",
    "Expired shards",
    "Unreadable shards",
  ];
  const notices =
    groups.length > rows.length
      ? [`The first ${rows.length} of ${groups.length} groups are shown.`]
      : [];
  return [createList(columns, rows, notices)];
}

/** @returns {Promise<Content[]>} */
async function renderReads() {
  /** @type {{reads: Read[], total_count: number, unreachable_nodes: number[]}} */
  const { reads, total_count, unreachable_nodes } = await callMethod("list_reads", {
    limit: MAX_READ_COUNT,
  });
  updateReadRows(reads);
  const notices = [
    ...(total_count > reads.length
      ? [`The oldest ${reads.length} of ${total_count} are shown.`]
      : []),
    ...unreachable_nodes.map(
      (node) => `The queries of node ${node} are missing, because it did not answer.`,
    ),
  ];
  readTable.hidden = readRowsById.size === 0;
  readNotices.replaceChildren(
    ...[...(readTable.hidden ? ["None."] : []), ...notices].map((text) => createElement("p", text)),
  );
  return [readView];
}

/**
 * While the pointer is on the table, no row moves: otherwise a click could cancel another query.
 *
 * @param {Read[]} reads
 */
function updateReadRows(reads) {
  for (const [id, row] of readRowsById) {
    if (reads.some((read) => read.id === id)) {
      continue;
    }
    if (readTable.matches(":hover")) {
      row.cells[2].textContent = "ended";
    } else {
      row.remove();
      readRowsById.delete(id);
    }
  }
  for (const read of reads) {
    if (!readRowsById.has(read.id) && readRowsById.size >= 2 * MAX_READ_COUNT) {
      break;
    }
    const row = readRowsById.get(read.id) ?? addReadRow(read);
    row.cells[2].textContent = String(read.age_ms);
    row.cells[3].textContent = String(read.edges_examined);
  }
}

/**
 * @param {Read} read
 * @returns {HTMLTableRowElement}
 */
function addReadRow({ id, node, principal, statement, method, start }) {
  const query = statement ?? `${method} ${start ? `${start.label}:${start.key}` : ""}`;
  const cells = [node, principal, "", "", query, createCancelButton(id)];
  const row = createElement("tr", ...cells.map((cell) => createElement("td", cell)));
  readTable.tBodies[0].append(row);
  readRowsById.set(id, row);
  return row;
}

/**
 * @param {string} id
 * @returns {HTMLButtonElement}
 */
function createCancelButton(id) {
  const button = createElement("button", "Cancel");
  const status = getElement("reads-status", HTMLElement);
  button.onclick = () =>
    callMethod("cancel_reads", { ids: [id] }).then(
      ({ cancelled_ids }) =>
        showMessage(
          status,
          cancelled_ids.length > 0
            ? "Cancelled."
            : "The query had ended, or its node did not answer.",
        ),
      (error) => showMessage(status, error),
    );
  return button;
}
