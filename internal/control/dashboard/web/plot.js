// One set of axes, with time across and kW up.

import { byId, explain, remPx } from "./dom.js";
import { countdown, figure, span } from "./format.js";

// A plot is drawn for text of this size, and scaled with the page's.
const textPx = 14;
const margin = { top: 24, right: 8, bottom: 22, left: 58 };
const timeStepsS = [15, 30, 60, 180, 300, 900, 1800, 3600, 7200, 10800, 21600];

/** @typedef {[atS: number, kw: number][]} Line */

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {string} [text]
 */
function shape(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.textContent = text;
  return element;
}

/**
 * Round limits around the values, and the step between about so many grid lines.
 * @param {number[]} values
 * @param {number} lineCount
 */
function powerAxis(values, lineCount) {
  const [least, most] = [Math.min(...values), Math.max(...values)];
  // A floor on the range keeps noise from filling the chart.
  const pad = Math.max((most - least) * 0.06, most * 0.015, 0.5);
  const rough = (most - least + 2 * pad) / lineCount;
  const decade = 10 ** Math.floor(Math.log10(rough));
  const step = decade * ([1, 2, 5].find((times) => times * decade >= rough) ?? 10);
  return { low: Math.max(Math.floor((least - pad) / step), 0) * step, high: Math.ceil((most + pad) / step) * step, step };
}

export class Plot {
  #box;
  #fromS = 0;
  #toS = 0;
  #axis = { low: 0, high: 1, step: 1 };
  #width = 0;
  #height = 0;

  /**
   * @param {string} id
   * @param {string} label of the axis
   * @param {(atS: number, withinS: number) => string} describe gives the tip for a time
   */
  constructor(id, label, describe) {
    this.#box = byId(id);
    this.label = label;
    explain(this.#box, (x) => {
      const sPerPx = 1 / (this.#x(1) - this.#x(0));
      return describe(((x * textPx) / remPx() - this.#x(0)) * sPerPx, 20 * sPerPx);
    });
  }

  /** @param {number} atS */
  #x(atS) {
    const share = (Math.max(atS, this.#fromS) - this.#fromS) / (this.#toS - this.#fromS);
    return margin.left + share * (this.#width - margin.left - margin.right);
  }

  /** @param {number} kw */
  #y(kw) {
    const { low, high } = this.#axis;
    return margin.top + ((high - kw) / (high - low)) * (this.#height - margin.top - margin.bottom);
  }

  /**
   * @param {string} className
   * @param {Line[]} lines
   */
  #path(className, lines) {
    const trace = (/** @type {Line} */ line) => line.map(([atS, kw]) => `${this.#x(atS).toFixed(1)} ${this.#y(kw).toFixed(1)}`);
    return shape("path", { class: className, d: lines.map((line) => `M${trace(line).join("L")}`).join("") });
  }

  /**
   * @param {number} fromS
   * @param {number} toS
   * @param {Record<string, Line[]>} paths by class, from back to front
   * @param {number} nowKW
   */
  draw(fromS, toS, paths, nowKW) {
    [this.#fromS, this.#toS] = [fromS, toS];
    [this.#width, this.#height] = [(this.#box.clientWidth * textPx) / remPx(), (this.#box.clientHeight * textPx) / remPx()];
    const values = Object.values(paths).flatMap((lines) => lines.flat().map(([, kw]) => kw));
    this.#axis = powerAxis([nowKW, ...values], Math.min(Math.max(this.#height / 40, 2), 6));
    this.#box.firstElementChild?.setAttribute("viewBox", `0 0 ${this.#width} ${this.#height}`);
    this.#box.firstElementChild?.replaceChildren(
      ...this.#frame(),
      ...Object.entries(paths).map(([className, lines]) => this.#path(className, lines)),
      shape("circle", { cx: this.#x(0), cy: this.#y(nowKW), r: 5 }),
    );
  }

  #frame() {
    const { low, high, step } = this.#axis;
    const [left, now, right] = [this.#x(this.#fromS), this.#x(0), this.#x(this.#toS)];
    const parts = [
      shape("path", { class: "future", d: `M${now} ${this.#y(low)}V${this.#y(high)}H${right}V${this.#y(low)}` }),
      shape("text", { x: left - 26, y: 11 }, this.label),
    ];
    for (let kw = low; kw < high + step / 2; kw += step) {
      parts.push(
        shape("path", { class: "grid", d: `M${left} ${this.#y(kw)}H${right}` }),
        shape("text", { x: left - 8, y: this.#y(kw) + 4, "text-anchor": "end" }, figure(kw, step < 1 ? 1 : 0)),
      );
    }
    const stepS = timeStepsS.find((seconds) => this.#x(seconds) - now >= 70) ?? -this.#fromS;
    for (let atS = Math.ceil(this.#fromS / stepS) * stepS; atS < this.#toS; atS += stepS) {
      const label = atS === 0 ? "now" : `${atS < 0 ? "−" : "+"}${(this.#fromS < -900 ? span : countdown)(Math.abs(atS))}`;
      parts.push(shape("text", { x: this.#x(atS), y: this.#height - 4, "text-anchor": "middle" }, label));
    }
    return parts;
  }
}
