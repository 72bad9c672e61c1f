// The map of instances. Each is one pixel of a small canvas that the browser
// enlarges, so a frame costs a pass over a byte array however large the fleet is.

import { byId, explain, fill, make, remPx } from "./dom.js";
import { figure, percent, some, upperFirst } from "./format.js";

// In the order of planner.Activity. The last is the page's own, and hides what a slow instance is doing.
const activities = ["vacated", "idle", "open", "draining", "silent", "down", "cordoned", "resting", "slow"];
const largestCellRem = 5;
const troubles = ["silent", "down", "cordoned", "slow"];
const namesShown = 6;

/** @param {string} base64 */
const bytesOf = (base64) => Uint8Array.from(atob(base64), (char) => char.charCodeAt(0));

/** @param {string} name a #rrggbb custom property of the style sheet */
function colour(name) {
  const hex = getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
  return [1, 3, 5].map((at) => Number.parseInt(hex.slice(at, at + 2), 16));
}

/** RGBA for each activity and load, at 4 * (256 * activity + load). */
function palette() {
  const table = new Uint8ClampedArray(4 * 256 * activities.length);
  activities.forEach((activity, index) => {
    if (activity === "vacated") return;
    const [empty, full] = [colour(activity === "open" ? "open-light" : activity), colour(activity)];
    for (let load = 0; load < 256; load++) {
      const rgb = empty.map((from, channel) => from + ((full[channel] ?? from) - from) * Math.sqrt(load / 255));
      table.set([...rgb, 255], 4 * (256 * index + load));
    }
  });
  return table;
}

class PoolMap {
  #canvas = make("canvas", "");
  #cursor = make("i", "cursor");
  #cells = make("div", "cells", this.#canvas, this.#cursor);
  #area = make("div", "area", this.#cells);
  #names = make("p", "names quiet");
  /** The cell that was tapped, or reached with the arrow keys. */
  #picked = -1;
  #caption = make("figcaption", "quiet");
  element = make("figure", "", this.#caption, this.#area, this.#names);
  #cell = 1;
  #image = new ImageData(1, 1);
  #activity = new Uint8Array();
  #loads = new Uint8Array();

  /**
   * @param {Roster["pools"][number]} pool
   * @param {string[]} machines
   */
  constructor(pool, machines) {
    this.pool = pool;
    this.machines = machines;
    [this.#cells.role, this.#cells.tabIndex, this.#names.ariaLive] = ["application", 0, "off"];
    this.#cells.ariaLabel = `A square for each instance of ${pool.pool}. The arrow keys name them.`;
    // Between equal widths and equal cells, so that the smaller pool stays readable.
    this.element.style.flexGrow = String(Math.sqrt(pool.slots.length));
    /** @type {(x: number, y: number) => number} */
    const cellAt = (x, y) => Math.floor(y / this.#cell) * this.#image.width + Math.floor(x / this.#cell);
    explain(this.#cells, (x, y) => this.#describe(cellAt(x, y)));
    this.#cells.onclick = (event) => {
      const box = this.#cells.getBoundingClientRect();
      this.#pick(cellAt(event.clientX - box.left, event.clientY - box.top));
    };
    this.#cells.onkeydown = (event) => {
      const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -this.#image.width, ArrowDown: this.#image.width }[event.key];
      if (!step) return;
      event.preventDefault();
      this.#pick(Math.min(Math.max(this.#picked + step, 0), pool.slots.length - 1));
    };
    this.#cells.onblur = () => this.#pick(-1);
  }

  /**
   * Names a cell under the map or, with none picked, the instances that are out of service.
   * @param {number} cell
   */
  #pick(cell) {
    this.#picked = cell;
    const picked = this.#describe(cell).replace("\n", ": ");
    [this.#cursor.hidden, this.#names.ariaLive] = [!picked, picked ? "polite" : "off"];
    this.#cursor.style.translate = `${100 * (cell % this.#image.width)}% ${100 * Math.floor(cell / this.#image.width)}%`;
    const lists = troubles.flatMap((trouble) => {
      const code = activities.indexOf(trouble);
      const names = this.pool.names.filter((_, i) => this.#activity[this.pool.slots[i] ?? 0] === code);
      return names.length > 0 ? `${upperFirst(trouble)}: ${some(names, namesShown)}` : [];
    });
    fill(this.#names, picked || lists.join(". "));
  }

  /** Picks the largest cell that fits, and makes room if not even a pixel does. */
  #layOut() {
    const [count, width, height] = [this.pool.slots.length, Math.max(this.#area.clientWidth, 1), this.#area.clientHeight];
    // Cells and gaps are whole pixels of the screen, or hairlines would show between them.
    const across = (/** @type {number} */ size) => Math.max(Math.floor((width * devicePixelRatio) / size), 1);
    let pixels = Math.round(largestCellRem * remPx() * devicePixelRatio);
    while (pixels > 1 && Math.ceil(count / across(pixels)) * pixels > height * devicePixelRatio) pixels--;
    this.#area.style.setProperty("--least", `${Math.ceil(count / across(1)) / devicePixelRatio}px`);
    const [cell, columns] = [pixels / devicePixelRatio, Math.min(across(pixels), count)];
    if (cell === this.#cell && columns === this.#image.width) return;
    this.#cell = cell;
    this.#image = new ImageData(columns, Math.ceil(count / columns));
    [this.#canvas.width, this.#canvas.height] = [columns, this.#image.height];
    this.#canvas.style.width = `${columns * cell}px`;
    this.#cells.style.setProperty("--cell", `${cell}px`);
    this.#cells.style.setProperty("--gap", `${pixels < 4 ? 0 : Math.ceil(pixels / 10) / devicePixelRatio}px`);
  }

  /**
   * @param {PoolStatus | undefined} counts
   * @param {Uint8Array<ArrayBuffer>} activity
   * @param {Uint8Array<ArrayBuffer>} loads
   * @param {Uint8ClampedArray} colours
   */
  update(counts, activity, loads, colours) {
    const tally = Object.entries(counts ?? {}).flatMap(([name, count]) =>
      activities.includes(name) && count ? `${figure(count)} ${name}` : [],
    );
    if (counts?.groups) tally.push(`groups: ${figure(counts.groups)}, with ${figure(counts.ranks ?? 0)} ranks`);
    fill(this.#caption, make("b", "", this.pool.pool), tally.join(" · "));
    this.#layOut();
    [this.#activity, this.#loads] = [activity, loads];
    this.#pick(this.#picked);
    this.pool.slots.forEach((slot, cell) => {
      const at = 4 * (256 * (activity[slot] ?? 0) + (loads[slot] ?? 0));
      for (let channel = 0; channel < 4; channel++) this.#image.data[4 * cell + channel] = colours[at + channel] ?? 0;
    });
    this.#canvas.getContext("2d")?.putImageData(this.#image, 0, 0);
  }

  /** @param {number} cell */
  #describe(cell) {
    const slot = this.pool.slots[cell];
    if (slot === undefined) return "";
    const machine = this.machines[this.pool.machines[cell] ?? 0];
    return `${this.pool.names[cell]} on ${machine}\n${activities[this.#activity[slot] ?? 0]}, ${percent((this.#loads[slot] ?? 0) / 255)} full`;
  }
}

export class FleetMap {
  /** The roster on show. */
  tag = "";
  /** @type {PoolMap[]} */
  #pools = [];

  /** @param {Roster} roster */
  setRoster(roster) {
    this.tag = roster.tag;
    this.#pools = roster.pools.map((pool) => new PoolMap(pool, roster.machines));
    const figures = this.#pools.map((pool) => pool.element);
    byId("map").replaceChildren(...(figures.length > 0 ? figures : [make("p", "quiet", "No gate has joined yet.")]));
  }

  /**
   * @param {Status} status
   * @param {Live} live
   */
  draw(status, live) {
    const [activity, loads, colours] = [bytesOf(live.activity), bytesOf(live.loads), palette()];
    for (const slot of live.slow) if (activities[activity[slot] ?? 0] !== "cordoned") activity[slot] = activities.indexOf("slow");
    for (const map of this.#pools) {
      map.update(
        status.pools.find((counts) => counts.pool === map.pool.pool),
        activity,
        loads,
        colours,
      );
    }
  }
}
