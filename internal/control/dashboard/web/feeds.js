// The list of feeds, with those that need a look first.

import { arrange, byId, cell, control, fill, make } from "./dom.js";
import { figure, kilowatts } from "./format.js";

const rowsShown = 10;

/** A row keeps its button, and so the focus, while its figures change. */
class Row {
  cells = Array.from({ length: 7 }, () => cell(""));
  ceiling = make("button", "", "Ceiling…");
  element = make("tr", "", ...this.cells, make("td", "actions", this.ceiling));

  /**
   * @param {Feed} feed
   * @param {Limit[]} limits
   */
  update({ name, machines, power_kw, idle_kw, estimated }, limits) {
    /** @param {boolean} commanded */
    const lowest = (commanded) => {
      const kws = limits.filter(({ command_id }) => Boolean(command_id) === commanded).map(({ limit_kw }) => limit_kw);
      return kws.length > 0 ? kilowatts(Math.min(...kws)) : "–";
    };
    const [worst] = limits.toSorted((a, b) => b.shortfall_kw - a.shortfall_kw);
    let standing = make("span", "warn", limits.some(({ binds }) => binds) ? "binds" : "");
    if (worst?.shortfall_kw) standing = make("span", "error", `over by ${kilowatts(worst.shortfall_kw)}: ${worst.reason}`);
    const power = `${kilowatts(power_kw)}${estimated ? ", estimated" : ""}`;
    const contents = [name, figure(machines), power, kilowatts(idle_kw), lowest(false), lowest(true), standing];
    for (const [i, place] of this.cells.entries()) fill(place, contents[i] ?? "");
    [this.element.dataset.feed, this.ceiling.ariaLabel] = [name, `Set a ceiling on the feed ${name}`];
  }
}

export class FeedList {
  /** @type {Map<string, Row>} */
  #rows = new Map();
  #all = false;

  constructor() {
    byId("more-feeds").onclick = () => {
      this.#all = !this.#all;
    };
  }

  /**
   * @param {Status} status
   * @param {((feed: string) => void) | undefined} setCeiling unset if the viewer may not
   */
  update({ feeds, limits }, setCeiling) {
    byId("feeds").hidden = !feeds?.length;
    const limitsOf = Map.groupBy(limits ?? [], ({ feed }) => feed);
    /** @type {(feed: Feed) => number} */
    const urgency = ({ name }) =>
      Math.max(0, ...(limitsOf.get(name) ?? []).map((limit) => (limit.shortfall_kw > 0 ? 3 : limit.binds ? 2 : limit.command_id ? 1 : 0)));
    const wanted = control("feed-filter", HTMLInputElement).value.trim().toLowerCase();
    const found = (feeds ?? []).filter(({ name }) => name.toLowerCase().includes(wanted)).sort((a, b) => urgency(b) - urgency(a));
    const earlier = this.#rows;
    this.#rows = new Map();
    for (const feed of this.#all ? found : found.slice(0, rowsShown)) {
      const row = earlier.get(feed.name) ?? new Row();
      this.#rows.set(feed.name, row);
      row.update(feed, limitsOf.get(feed.name) ?? []);
      [row.ceiling.hidden, row.ceiling.onclick] = [!setCeiling, () => setCeiling?.(feed.name)];
    }
    arrange(
      byId("feed-rows"),
      [...this.#rows.values()].map((row) => row.element),
    );
    byId("more-feeds").hidden = found.length <= rowsShown;
    fill(byId("more-feeds"), this.#all ? "Show fewer" : `Show all (${figure(found.length)})`);
  }
}
