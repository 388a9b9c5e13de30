// The data browser: runs GQL through the API's JSON form, and shows a page of results at a time.

import { el, quiet, table } from "./dom.js";

const PAGE = 50;
const MAX_TEXT = 200;

const name = (text) => `\`${text.replace(/[\\`]/g, "\\$&").replace(/\n/g, "\\n")}\``;
const step = ({ kind, id, name: text }) => `${name(kind)}, ${id ?? `'${text.replace(/[\\']/g, "\\$&").replace(/\n/g, "\\n")}'`}`;
const path = (key) => key.path.map(({ kind, id, name }) => `${kind}/${id ?? name}`).join("/");

/** Runs the form's query. Its page has the `entities` to show, and `next` if more may follow. */
export async function firstPage(call, { project, database, namespace, gql }) {
  const ask = (method, query) =>
    call(`/v1/projects/${encodeURIComponent(project)}:${method}`, { databaseId: database, partitionId: { namespaceId: namespace }, ...query });
  const gqlQuery = { queryString: gql, allowLiterals: true };
  if (/^\s*(AGGREGATE\b|SELECT\s+(COUNT|COUNT_UP_TO|SUM|AVG)\s*\()/i.test(gql)) {
    const { batch } = await ask("runAggregationQuery", { gqlQuery });
    return { entities: batch.aggregationResults.map((result) => ({ properties: result.aggregateProperties })) };
  }
  const pageOf = ({ batch }, query, left) => {
    const entities = (batch.entityResults ?? []).map((result) => result.entity);
    const rest = left - entities.length;
    const offset = (query.offset ?? 0) - (batch.skippedResults ?? 0);
    const later = { ...query, startCursor: batch.endCursor, offset, limit: Math.min(PAGE, rest) };
    const isLast = rest === 0 || batch.moreResults === "NO_MORE_RESULTS";
    return { entities, next: !isLast && (async () => pageOf(await ask("runQuery", { query: later }), later, rest)) };
  };
  // The node parses the text, and with no limit it would send megabytes.
  const hasLimit = /\b(LIMIT|OFFSET)\s+\d+\s*$/i.test(gql);
  const reply = await ask("runQuery", { gqlQuery: hasLimit ? gqlQuery : { ...gqlQuery, queryString: `${gql} LIMIT ${PAGE}` } });
  return pageOf(reply, reply.query, (hasLimit ? reply.query.limit : null) ?? Infinity);
}

export function results({ entities, next }) {
  const columns = [...new Set(entities.flatMap((entity) => Object.keys(entity.properties ?? {})))].sort();
  const row = ({ key, properties = {} }) =>
    el("tr", {}, el("th", { scope: "row" }, key && link(key)), columns.map((column) => el("td", {}, Object.hasOwn(properties, column) && cell(properties[column]))));
  return [
    entities.length ? table(["Key", ...columns], entities.map(row)) : el("p", { class: "quiet" }, "No results."),
    next && el("button", { "data-next": "" }, "Next page"),
  ];
}

/** A kind leads to its entities, and an entity to all that lies under it. */
function link(key) {
  const [{ kind, name: named }] = key.path;
  const gql = kind === "__kind__" ? `SELECT * FROM ${name(named)}` : `SELECT * WHERE __key__ HAS ANCESTOR KEY(${key.path.map(step).join(", ")})`;
  return el("button", { class: "key", "data-gql": gql }, kind === "__kind__" ? key.path.map(({ name }) => name).join(".") : path(key));
}

function cell(value) {
  const whole = text(value);
  return whole.length <= MAX_TEXT ? whole : el("details", {}, el("summary", {}, whole.slice(0, MAX_TEXT), quiet(" …")), whole);
}

function text({ meaning, excludeFromIndexes, ...value }) {
  const [type, content] = Object.entries(value)[0] ?? [];
  switch (type) {
    case "nullValue": return "null";
    case "stringValue": return JSON.stringify(content);
    case "blobValue": return `blob ${content}`;
    case "keyValue": return path(content);
    case "geoPointValue": return `${content.latitude ?? 0}°, ${content.longitude ?? 0}°`;
    case "arrayValue": return `[${(content.values ?? []).map(text).join(", ")}]`;
    case "entityValue": return `{${Object.entries(content.properties ?? {}).map(([name, inner]) => `${name}: ${text(inner)}`).join(", ")}}`;
    default: return String(content);
  }
}
