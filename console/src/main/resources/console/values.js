// Formats the values of Cypher results, and finds their vertices and edges.

import { ExactNumber } from "./api.js";

/**
 * @typedef {{label: string | null, key: string | null}} VertexName
 * @typedef {VertexName & {element_id: string, properties?: Record<string, unknown>}} Vertex
 * @typedef {{element_id: string, label: string, source: Vertex, target: Vertex, properties: Record<string, unknown>}} Edge
 * @typedef {{vertices: Map<string, Vertex>, edges: Map<string, Edge>}} Elements
 */

/**
 * @param {VertexName} vertex
 * @returns {string}
 */
export function formatVertexName(vertex) {
  return `${vertex.label ?? ""}:${vertex.key ?? ""}`;
}

/**
 * @param {object} entries
 * @returns {string}
 */
export function formatMap(entries) {
  const texts = Object.entries(entries).map(([name, value]) => `${name}: ${formatValue(value)}`);
  return `{${texts.join(", ")}}`;
}

/**
 * @param {any} value
 * @returns {string}
 */
export function formatValue(value) {
  if (value instanceof ExactNumber) {
    return value.text;
  }
  if (Array.isArray(value)) {
    return `[${value.map(formatValue).join(", ")}]`;
  }
  if (value === null || typeof value !== "object") {
    return JSON.stringify(value);
  }
  switch (value.$type) {
    case undefined:
      return formatMap(value);
    case "Map":
      return formatMap(value.value);
    case "Node":
      return `(${value.label === null ? "" : `:${value.label} `}${formatMap(value.properties)})`;
    case "Relationship":
      return `[:${value.label} ${formatMap(value.properties)}]`;
    case "Path":
      return formatPath(value.vertices, value.edges);
    default:
      return value.value;
  }
}

/**
 * @param {Vertex[]} vertices
 * @param {Edge[]} edges
 * @returns {string}
 */
function formatPath(vertices, edges) {
  const hops = edges.map((edge, index) =>
    edge.source.element_id === vertices[index].element_id
      ? `-${formatValue(edge)}->${formatValue(vertices[index + 1])}`
      : `<-${formatValue(edge)}-${formatValue(vertices[index + 1])}`,
  );
  return formatValue(vertices[0]) + hops.join("");
}

/**
 * Adds the vertices and edges anywhere in `value` to `elements`. An edge's ends are added too.
 *
 * @param {any} value
 * @param {Elements} [elements]
 * @returns {Elements}
 */
export function collectElements(value, elements = { vertices: new Map(), edges: new Map() }) {
  if (value === null || typeof value !== "object") {
    return elements;
  }
  if (value.$type === "Node") {
    elements.vertices.set(value.element_id, value);
  } else if (value.$type === "Relationship") {
    elements.edges.set(value.element_id, value);
    for (const end of [value.source, value.target]) {
      elements.vertices.set(end.element_id, elements.vertices.get(end.element_id) ?? end);
    }
  } else {
    // The entries of a wrapped map may include a stored "$type".
    for (const item of Object.values(value.$type === "Map" ? value.value : value)) {
      collectElements(item, elements);
    }
  }
  return elements;
}
