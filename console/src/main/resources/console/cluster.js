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
      ids.forEach((id, index) =>
        getElement(id, HTMLElement).replaceChildren(createElement("div", contents[index])),
      );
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
  const rows = reads.map((read) => [
    read.node,
    read.principal,
    read.age_ms,
    read.edges_examined,
    read.statement ?? `${read.method} ${read.start ? `${read.start.label}:${read.start.key}` : ""}`,
    createCancelButton(read.id),
  ]);
  const notices = [
    ...(total_count > reads.length
      ? [`The oldest ${reads.length} of ${total_count} are shown.`]
      : []),
    ...unreachable_nodes.map(
      (node) => `The queries of node ${node} are missing, because it did not answer.`,
    ),
  ];
  return [createList(["Node", "Principal", "Age, ms", "Edges", "Query", ""], rows, notices)];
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
