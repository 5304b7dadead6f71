// Creates elements. Text always becomes a text node, so stored text is never markup.

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new TypeError(`the page has no ${type.name} with the id ${id}`);
  }
  return element;
}

/** @typedef {string | number | Node} Content */

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {Content[]} children
 * @returns {HTMLElementTagNameMap[K]}
 */
export function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children.map((child) => (child instanceof Node ? child : String(child))));
  return element;
}

/**
 * @param {string[]} columns
 * @param {Content[][]} rows
 * @returns {HTMLTableElement}
 */
export function createTable(columns, rows) {
  const header = createElement("tr", ...columns.map((name) => createElement("th", name)));
  const body = rows.map((row) =>
    createElement("tr", ...row.map((cell) => createElement("td", cell))),
  );
  return createElement("table", createElement("thead", header), createElement("tbody", ...body));
}

/**
 * @param {HTMLElement} element
 * @param {unknown} message a text, or an Error
 */
export function showMessage(element, message) {
  element.textContent = message instanceof Error ? message.message : String(message);
  element.classList.toggle("error", message instanceof Error);
}
