// Turns successive answers of /admin/status into what the page shows of each region.

const WINDOW_MS = 5000;
export const HISTORY_MS = 60000;
/** A few groups are always a moment behind. */
const FEW_STALE = 20;

const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const addUp = (lists) => (lists[0] ?? []).map((_, index) => sum(lists.map((list) => list[index])));

export class Model {
  /** By node: its counters when it last answered. */
  #counters = new Map();
  /** By region: what its nodes did in each interval between two polls. */
  #intervals = new Map();
  /** By region: the most stale groups since it last had none. */
  #backlog = new Map();
  #lastPoll = null;

  digest(status, now) {
    const regions = status.regions.map((region) => this.#region(region, status, now));
    this.#lastPoll = now;
    for (const region of regions) {
      const trips = regions.map((other) => roundTrip(region, other.name)).filter((ms) => ms != null);
      region.floor = [0, ...trips].sort((a, b) => a - b)[(regions.length - 1) / 2];
    }
    return regions;
  }

  #region(region, status, now) {
    const answering = region.nodes.filter((node) => node.status);
    const nodes = answering.map((node) => node.status);
    const steps = answering.map((node) => this.#step(node, now)).filter(Boolean);
    const history = (this.#intervals.get(region.name) ?? []).filter((past) => past.at > now - HISTORY_MS);
    history.push({ at: now, ...merge(steps), seconds: Math.max(0, ...steps.map((step) => step.seconds)) });
    this.#intervals.set(region.name, history);

    const recent = history.filter((past) => past.at > now - WINDOW_MS && past.seconds > 0);
    const seconds = sum(recent.map((past) => past.seconds)) || Infinity;
    const calls = merge(recent);
    const summary = (counts) => ({
      rate: (counts.at(-1) ?? 0) / seconds,
      p50: percentile(counts, status.buckets_ms, 0.5),
      p99: percentile(counts, status.buckets_ms, 0.99),
    });
    const stale = region.stale_groups > FEW_STALE ? region.stale_groups : 0;
    const backlog = stale && Math.max(stale, this.#backlog.get(region.name) ?? 0);
    this.#backlog.set(region.name, backlog);
    return {
      name: region.name,
      members: region.nodes,
      nodes,
      ...regionStatus(region, nodes, stale),
      leased: region.leased_replicas / status.shards,
      reads: summary(calls.reads),
      commits: summary(calls.commits),
      failures: calls.failed / seconds,
      timeline: history.map((past) => ({ age: now - past.at, p99: percentile(past.commits, status.buckets_ms, 0.99) })),
      catchUp: {
        stale,
        backlog,
        fetched: sum(nodes.map((node) => node.catch_up.fetched_bytes)),
        secondsLeft: Math.max(0, ...nodes.map((node) => node.catch_up.seconds_left ?? 0)),
      },
    };
  }

  /** What a node has done since the last poll. Nothing is known across a restart or a silence. */
  #step({ name, status: { calls } }, now) {
    const before = this.#counters.get(name);
    this.#counters.set(name, { ...calls, at: now });
    if (!before || before.at !== this.#lastPoll) return null;
    const since = (kind) => calls[kind].map((total, index) => total - before[kind][index]);
    const step = { reads: since("reads"), commits: since("commits"), failed: calls.failed - before.failed };
    const restarted = [...step.reads, ...step.commits, step.failed].some((change) => change < 0);
    return restarted ? null : { ...step, seconds: (now - before.at) / 1000 };
  }
}

function merge(steps) {
  return {
    reads: addUp(steps.map((step) => step.reads)),
    commits: addUp(steps.map((step) => step.commits)),
    failed: sum(steps.map((step) => step.failed)),
  };
}

/** `counts` are cumulative. Within a bucket, calls are taken to be spread evenly. */
function percentile(counts, bounds, share) {
  const rank = share * (counts.at(-1) ?? 0);
  if (rank === 0) return null;
  const index = counts.findIndex((total) => total >= rank);
  if (index === bounds.length) return bounds.at(-1);
  const [low, below] = index ? [bounds[index - 1], counts[index - 1]] : [0, 0];
  return low + ((bounds[index] - low) * (rank - below)) / (counts[index] - below);
}

/** The worst that can be said of a region. `serves` is whether it counts towards a majority. */
function regionStatus(region, nodes, stale) {
  const silent = region.nodes.length - nodes.length;
  if (nodes.length === 0) return { tone: "bad", word: "not answering", serves: false };
  if (region.good_replicas === 0) return { tone: "bad", word: "recovering", serves: false };
  const warn = (word) => ({ tone: "warn", word, serves: true });
  if (silent > 0) return warn(`${silent} of ${region.nodes.length} nodes silent`);
  if (nodes.some((node) => node.recovering_replicas > 0)) return warn("recovering");
  if (nodes.some((node) => node.not_ready)) return warn("not ready");
  if (stale > 0) return warn("catching up");
  if (nodes.some((node) => node.links.length > 0 && node.links.every((link) => link.peers > 0 && link.healthy === 0))) return warn("slow");
  return { tone: "good", word: "serving", serves: true };
}

/** As the region's own nodes measure it. Absent if none has such a link there. */
export function roundTrip(region, to, kind = "round_trip_ms") {
  const links = region.nodes.flatMap((node) => node.links).filter((link) => link.region === to);
  const trips = links.map((link) => link[kind]).filter((ms) => ms != null);
  return trips.length ? Math.min(...trips) : null;
}
