// Draws vertices and edges. A click shows an element's properties, and expands a vertex.

import { runCypher } from "./api.js";
import { createElement, createTable, getElement, showMessage } from "./dom.js";
import { collectElements, formatValue, formatVertexName } from "./values.js";

/** @import { Edge, Elements, Vertex } from "./values.js" */

const MAX_ELEMENT_COUNT = 1000;
const EXPANDED_EDGE_COUNT = 25;
const MAX_CAPTION_LENGTH = 24;
const COLORS = ["#2458c5", "#d9730d", "#1f8a55", "#8a3fc0", "#c2366f", "#0e8a9c", "#6b7280"];

// One edge beyond the limit shows that more exist.
const EXPANSION = `
  MATCH (v) WHERE elementId(v) = $id
  CALL (v) {
    OPTIONAL MATCH (v)-[e]-(w) RETURN e, w ORDER BY e.timestamp_ms DESC LIMIT ${EXPANDED_EDGE_COUNT + 1}
  }
  RETURN v, e, w`;

const details = getElement("details", HTMLElement);
const status = getElement("query-status", HTMLElement);

/** @type {Map<string | null, string>} */
const colorsByLabel = new Map();

/** Changes with each new result, so that a late expansion is not added to it. */
let resultNumber = 0;

const graph = cytoscape({
  container: getElement("graph", HTMLElement),
  maxZoom: 1.3,
  style: [
    {
      selector: "node",
      style: {
        label: "data(caption)",
        "background-color": "data(color)",
        "font-size": 15,
        "text-valign": "bottom",
        "text-margin-y": 4,
      },
    },
    {
      selector: "edge",
      style: {
        label: "data(caption)",
        width: 1.5,
        "curve-style": "bezier",
        "target-arrow-shape": "triangle",
        "font-size": 11,
        "text-rotation": "autorotate",
        "text-margin-y": -8,
        color: "#5b6472",
      },
    },
  ],
});

graph.on("tap", "edge", (event) => showEdge(event.target.data("element")));
graph.on("tap", "node", (event) => expandVertex(event.target.data("element")));

/**
 * Replaces the picture.
 *
 * @param {Elements} elements
 * @returns {string[]} notices for the user
 */
export function drawElements(elements) {
  resultNumber++;
  graph.elements().remove();
  details.replaceChildren(
    "Click a vertex to add its newest edges, or an edge to see its properties.",
  );
  return addElements(elements);
}

/**
 * @param {Elements} elements
 * @returns {string[]}
 */
function addElements({ vertices, edges }) {
  let omittedCount = 0;
  /** @param {string} id */
  const isDrawn = (id) => graph.hasElementWithId(id);
  const hasSpace = () => graph.elements().length < MAX_ELEMENT_COUNT;
  const oldCount = graph.elements().length;

  /** @param {Vertex} vertex */
  const addVertex = (vertex) => {
    if (!isDrawn(vertex.element_id)) {
      const caption = shortenCaption(vertex.key ?? vertex.label ?? "");
      graph.add({
        data: { id: vertex.element_id, caption, color: getColor(vertex.label), element: vertex },
      });
    }
  };
  for (const edge of edges.values()) {
    if (!isDrawn(edge.element_id) && hasSpace()) {
      const [source, target] = [edge.source.element_id, edge.target.element_id];
      addVertex(vertices.get(source) ?? edge.source);
      addVertex(vertices.get(target) ?? edge.target);
      graph.add({
        data: {
          id: edge.element_id,
          source,
          target,
          caption: shortenCaption(edge.label),
          element: edge,
        },
      });
    }
    omittedCount += isDrawn(edge.element_id) ? 0 : 1;
  }
  for (const vertex of vertices.values()) {
    if (hasSpace()) {
      addVertex(vertex);
    }
    omittedCount += isDrawn(vertex.element_id) ? 0 : 1;
  }
  if (graph.elements().length > oldCount) {
    graph.resize();
    graph
      .layout({
        name: "cose",
        animate: false,
        randomize: true,
        idealEdgeLength: () => 80,
        nodeRepulsion: () => 120_000,
        edgeElasticity: () => 100,
        nodeOverlap: 20,
        gravity: 10,
        numIter: graph.nodes().length < 100 ? 1000 : 200,
      })
      .run();
  }
  return omittedCount === 0
    ? []
    : [
        `The graph omits ${omittedCount} vertices and edges beyond its limit of ${MAX_ELEMENT_COUNT}.`,
      ];
}

/** @param {Vertex} vertex */
async function expandVertex(vertex) {
  const expandedResultNumber = resultNumber;
  const name = formatVertexName(vertex);
  showProperties(name, vertex.properties ?? {});
  try {
    const parameters = { id: vertex.element_id };
    const { rows } = await runCypher({ statement: EXPANSION, parameters, read_only: true });
    if (expandedResultNumber !== resultNumber) {
      return;
    }
    if (rows.length === 0) {
      showMessage(status, `${name} no longer exists.`);
      return;
    }
    const elements = collectElements(rows.slice(0, EXPANDED_EDGE_COUNT));
    showProperties(name, elements.vertices.get(vertex.element_id)?.properties ?? {});
    const summary =
      rows.length > EXPANDED_EDGE_COUNT
        ? `Added the newest ${EXPANDED_EDGE_COUNT} edges of ${name}, which has more.`
        : `Added all ${elements.edges.size} edges of ${name}.`;
    showMessage(status, [summary, ...addElements(elements)].join(" "));
  } catch (error) {
    showMessage(status, error);
  }
}

/** @param {Edge} edge */
function showEdge(edge) {
  const title = `${formatVertexName(edge.source)} ${edge.label} ${formatVertexName(edge.target)}`;
  showProperties(title, edge.properties);
}

/**
 * @param {string} title
 * @param {Record<string, unknown>} properties
 */
function showProperties(title, properties) {
  const rows = Object.entries(properties).map(([name, value]) => [name, formatValue(value)]);
  details.replaceChildren(createElement("h2", title), createTable(["Property", "Value"], rows));
}

/**
 * @param {string | null} label
 * @returns {string}
 */
function getColor(label) {
  const color = colorsByLabel.get(label) ?? COLORS[colorsByLabel.size % COLORS.length];
  colorsByLabel.set(label, color);
  return color;
}

/**
 * @param {string} text
 * @returns {string}
 */
function shortenCaption(text) {
  const characters = [...text];
  return characters.length > MAX_CAPTION_LENGTH
    ? `${characters.slice(0, MAX_CAPTION_LENGTH).join("")}…`
    : text;
}
