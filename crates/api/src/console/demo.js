// The demo's buttons. Each carries the request that it sends, and shows what the demo says is so.

import { el } from "./dom.js";

const SLOW_MS = 500;

function button(label, requests, { pressed, ...attributes } = {}) {
  return el("button", { "data-requests": JSON.stringify(requests), "aria-pressed": pressed, ...attributes }, label);
}

const inject = (fault, details) => ({ request: "inject", fault, ...details });

export function demoPanel({ network, loads, nodes }, regions, via) {
  const load = (label, load) => {
    const on = loads.includes(load);
    return button(label, [{ request: "load", load, on: !on }], { pressed: String(on) });
  };
  const faults = ({ name: region }, index) => {
    const own = nodes.filter((node) => node.region === region);
    const [dark, slow] = [network.dark[index], network.slow_ms[index] > 0];
    const down = own.filter((node) => node.state === "down");
    const servesPage = own.some((node) => node.name === via);
    const each = (fault, nodes) => nodes.map((node) => inject(fault, { node: node.name }));
    return group(region,
      button("Dark", [dark ? inject("heal") : inject("dark", { region })], { pressed: String(dark), title: "Cut it off from all other regions. Pressing again heals the network" }),
      button("Slow", [inject("slow", { region, ms: slow ? 0 : SLOW_MS })], { pressed: String(slow), title: `Add ${SLOW_MS} ms to its round trips` }),
      down.length
        ? button("Start", each("start", down), { pressed: "true" })
        : button("Kill", each("kill", own), { disabled: servesPage, title: servesPage ? "It serves this page" : "Kill its nodes" }));
  };
  const lossy = network.loss_percent > 0;
  return [
    group("Load", load("Mail", "mail"), load("Shared calendar", "calendar")),
    regions.map(faults),
    group("Network",
      button(`Lose ${network.loss_percent || 1}%`, [inject("loss", { percent: lossy ? 0 : 1 })], { pressed: String(lossy) }),
      button("Heal", [inject("heal")])),
  ];
}

const group = (name, ...buttons) => el("fieldset", { name }, el("legend", {}, name), buttons);
