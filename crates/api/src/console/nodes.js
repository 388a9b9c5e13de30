// The table of nodes and their disks.

import { count, el, pill, table } from "./dom.js";

const MAX_NODES = 50;

function bytes(number) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, number)) / 3));
  return `${(number / 1000 ** power).toFixed(1)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/** A large cluster shows only those with the least room, after any that are silent. */
export function nodeTable(regions) {
  const all = regions.flatMap((region) => region.members);
  const room = ({ status }) => status?.disk_free_bytes ?? -1;
  const shown = all.length > MAX_NODES ? all.toSorted((a, b) => room(a) - room(b)).slice(0, MAX_NODES) : all;
  const row = ({ name, status }) => {
    const figures = !status ? [pill("bad", "silent")] : [
      status.not_ready ? pill("warn", "not ready") : pill("good", "ready"),
      count(status.good_replicas),
      count(status.stale_groups),
      bytes(status.disk_bytes),
      status.disk_free_bytes == null ? "–" : bytes(status.disk_free_bytes),
    ];
    return el("tr", { "data-node": name }, el("th", { scope: "row" }, name), figures.map((content) => el("td", {}, content)));
  };
  return [
    table(["Node", "State", "Shards", "Stale groups", "Stored", "Free"], shown.map(row)),
    all.length > MAX_NODES && el("p", { class: "quiet" }, `The ${MAX_NODES} of ${all.length} nodes with the least room. quorate status lists all.`),
  ];
}
