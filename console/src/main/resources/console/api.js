// Calls the HTTP API of the node that served the page, with the token that the user has entered.

import { getElement } from "./dom.js";

/** An error that the node has answered with. */
export class ApiError extends Error {
  /** @param {{code: string, message: string, line?: number, column?: number}} detail */
  constructor(detail) {
    const position = detail.line ? ` (line ${detail.line}, column ${detail.column})` : "";
    super(`${detail.code}: ${detail.message}${position}`);
    this.code = detail.code;
  }
}

/** A number as the node wrote it. A JavaScript number would round integers above 2^53. */
export class ExactNumber {
  /** @param {string} text */
  constructor(text) {
    this.text = text;
  }

  toString() {
    return this.text;
  }
}

/**
 * @param {string} text
 * @returns {any} the document, with an ExactNumber for each number
 */
export function parseExactJson(text) {
  /** @type {(key: string, value: unknown, context?: {source: string}) => unknown} */
  const reviver = (_key, value, context) => {
    if (typeof value !== "number") {
      return value;
    }
    if (!context) {
      throw new Error("this browser cannot read 64-bit integers exactly; use a newer one");
    }
    return new ExactNumber(context.source);
  };
  return JSON.parse(text, reviver);
}

/**
 * Sends a POST if there is a body, and otherwise a GET.
 *
 * @param {string} path
 * @param {object} [body]
 * @param {AbortSignal} [signal]
 * @returns {Promise<Response>}
 */
export async function sendRequest(path, body, signal) {
  const token = getElement("token", HTMLInputElement).value.trim();
  const response = await fetch(`/v1/${path}`, {
    method: body ? "POST" : "GET",
    headers: token ? { authorization: `Bearer ${token}` } : {},
    body: JSON.stringify(body),
    cache: "no-store",
    signal,
  });
  if (!response.ok) {
    throw new ApiError((await response.json()).error);
  }
  return response;
}

/**
 * @typedef {object} CypherResult
 * @property {string[]} columns
 * @property {unknown[][]} rows
 * @property {Record<string, ExactNumber>} [counters]
 * @property {{description: string}[]} notifications
 * @property {string[]} [plan]
 */

/**
 * @param {{statement: string, read_only: boolean, request_id?: string, parameters?: object}} request
 * @param {AbortSignal} [signal]
 * @returns {Promise<CypherResult>}
 */
export async function runCypher(request, signal) {
  return parseExactJson(await (await sendRequest("cypher", request, signal)).text());
}
