// The charts of power and of the offer: the past to the left of now, and the forecast to the right.

import { getHistory } from "./api.js";
import { byId, control } from "./dom.js";
import { fine, kilowatts, span, utc } from "./format.js";
import { Plot } from "./plot.js";

// Points come each second. A longer gap is a time without a leader, and is drawn as one.
const gapS = 4;
// The history is asked for again when it has moved by about a pixel, but not more often than it gains a point.
const renewalsPerWindow = 900;

/** @typedef {import("./plot.js").Line} Line */
/** @typedef {[atS: number, kw: number | undefined]} Sample */

/**
 * Splits samples wherever one is missing.
 * @param {Sample[]} samples
 * @param {number} [longestGapS]
 */
function runs(samples, longestGapS = gapS) {
  /** @type {Line[]} */
  const found = [];
  let lastS = Number.NaN;
  for (const [atS, kw] of samples) {
    if (kw !== undefined) {
      if (!(atS - lastS <= longestGapS)) found.push([]);
      found.at(-1)?.push([atS, kw]);
    }
    lastS = kw === undefined ? Number.NaN : atS;
  }
  return found;
}

/**
 * The outlines of the spaces between two sets of lines.
 * @type {(tops: Line[], bottoms: Line[]) => Line[]}
 */
const between = (tops, bottoms) => tops.map((top, i) => [...top, ...(bottoms[i] ?? []).toReversed()]);

/** @type {(kw: number | undefined, fromS: number, toS: number) => Line[]} */
const level = (kw, fromS, toS) => (kw ? [[fromS, toS].map((atS) => [atS, kw])] : []);

/**
 * Leaves out a ceiling that is so far above the site's power that it would flatten the chart.
 * @type {(limitKW: number | undefined, powerKW: number) => number | undefined}
 */
const inView = (limitKW, powerKW) => (limitKW && limitKW <= 2 * powerKW ? limitKW : undefined);

export class Chart {
  #window = control("window", HTMLSelectElement);
  #power = new Plot("chart", "kW", (atS, withinS) => this.#describe(atS, withinS));
  #offer = new Plot("offer-chart", "kW on offer", (atS, withinS) => this.#describe(atS, withinS));
  /** @type {(SiteHistory & {windowS: number, askedAt: number}) | undefined} */
  #history;
  /** The history as it was last drawn, with its times counted from #now. */
  #points = /** @type {Point[]} */ ([]);
  #spans = /** @type {Span[]} */ ([]);
  #now = "";

  /** Asks for the history, if that is due. */
  async renew() {
    const [windowS, askedAt, last] = [Number(this.#window.value), performance.now(), this.#history];
    const dueMs = last?.windowS === windowS ? 1000 * Math.min(Math.max(windowS / renewalsPerWindow, 0.7) / last.clock_scale, 10) : 0;
    if (askedAt >= (last?.askedAt ?? 0) + dueMs) this.#history = { ...(await getHistory(windowS)), windowS, askedAt };
  }

  /**
   * @param {Status} status
   * @param {number} leftS until the command in force ends
   */
  draw(status, leftS) {
    if (!this.#history) return;
    const { points, spans, at, clock_scale, windowS } = this.#history;
    const sinceS = ((Date.parse(status.at) - Date.parse(at)) / 1000) * clock_scale;
    /** @type {<T extends {at_s: number}>(items: T[]) => T[]} */
    const untilNow = (items) => items.map((item) => ({ ...item, at_s: item.at_s - sinceS })).filter(({ at_s }) => at_s < 0);
    [this.#points, this.#spans, this.#now] = [untilNow(points), untilNow(spans), status.at];
    const summed = windowS > 900;
    byId("power-card").classList.toggle("summed", summed);
    const toS = summed ? windowS / 50 : windowS > 120 ? 60 : 30;
    const [power, offer] = summed ? this.#spanPaths(this.#history.span_s) : this.#pointPaths(status, toS, leftS);
    this.#power.draw(-windowS, toS, power, status.power_kw);
    this.#offer.draw(-windowS, toS, { commitment: level(status.commitment_kw, -windowS, toS), ...offer }, status.available_kw);
  }

  /**
   * @param {Status} status
   * @param {number} toS
   * @param {number} leftS
   * @returns {[power: Record<string, Line[]>, offer: Record<string, Line[]>]}
   */
  #pointPaths(status, toS, leftS) {
    const { state, power_kw, available_kw, baseline_kw } = status;
    const allowedKW = baseline_kw - status.target_kw;
    const limit_kw = state !== "normal" && state !== "releasing" && allowedKW > 0 ? allowedKW : undefined;
    this.#points.push({ at_s: 0, power_kw, offer_kw: available_kw, baseline_kw: state === "normal" ? undefined : baseline_kw, limit_kw });
    /** @type {(pick: (point: Point) => number | undefined) => Line[]} */
    const past = (pick) => runs(this.#points.map((point) => [point.at_s, pick(point)]));
    const baselines = past((point) => point.baseline_kw);
    const forecast = status.forecast.filter((point) => point.in_s > 0 && point.in_s <= toS);
    const power = {
      shed: between(
        baselines,
        past((point) => point.baseline_kw && Math.min(point.power_kw, point.baseline_kw)),
      ),
      baseline: [...baselines, ...level(baseline_kw, 0, toS)],
      limit: [...past((point) => inView(point.limit_kw, point.power_kw)), ...level(inView(limit_kw, power_kw), 0, Math.min(leftS, toS))],
      meter: past((point) => point.meter_kw).flatMap((run) => run.map((point) => [point, point])),
      forecast: [/** @type {Line} */ ([[0, power_kw], ...forecast.map((point) => [point.in_s, point.kw])])],
      estimate: past((point) => point.power_kw),
    };
    return [power, { offer: past((point) => point.offer_kw) }];
  }

  /**
   * @param {number} spanS
   * @returns {[power: Record<string, Line[]>, offer: Record<string, Line[]>]}
   */
  #spanPaths(spanS) {
    /** @type {(pick: (span: Span) => number | undefined) => Line[]} */
    const steps = (pick) => {
      const samples = this.#spans.flatMap((one, i) => {
        const endS = Math.min(one.at_s + spanS, 0);
        const stopped = (this.#spans[i + 1]?.at_s ?? endS) - endS > gapS;
        return /** @type {Sample[]} */ ([[one.at_s, pick(one)], [endS, pick(one)], ...(stopped ? [[endS, undefined]] : [])]);
      });
      return runs(samples, Number.POSITIVE_INFINITY);
    };
    /** @type {(field: "power" | "offer", bound: keyof Extent) => Line[]} */
    const of = (field, bound) => steps((one) => one[field][bound]);
    /** @param {"power" | "offer"} field */
    const range = (field) => between(of(field, "high_kw"), of(field, "low_kw"));
    return [
      { range: range("power"), limit: steps((one) => inView(one.limit_kw, one.power.high_kw)), estimate: of("power", "mean_kw") },
      { range: range("offer"), offer: of("offer", "mean_kw") },
    ];
  }

  /**
   * @param {number} atS
   * @param {number} withinS
   */
  #describe(atS, withinS) {
    const { span_s = 0, clock_scale = 1 } = this.#history ?? {};
    const away = (/** @type {Point | Span} */ item) => Math.abs(item.at_s + ("power" in item ? span_s / 2 : 0) - atS);
    const [nearest] = [...this.#points, ...this.#spans].sort((a, b) => away(a) - away(b));
    if (!nearest || away(nearest) > Math.max(withinS, "power" in nearest ? span_s / 2 : 0)) return "";
    const when = utc(new Date(Date.parse(this.#now) + (1000 * nearest.at_s) / clock_scale).toISOString(), this.#now);
    /** @type {(figures: Record<string, number | undefined>) => string[]} */
    const lines = (figures) => Object.entries(figures).flatMap(([label, kw]) => (kw === undefined ? [] : `${label} ${kilowatts(kw)}`));
    if (!("power" in nearest)) {
      const { power_kw, meter_kw, baseline_kw, limit_kw, offer_kw } = nearest;
      const figures = { Estimate: power_kw, Meter: meter_kw, Baseline: baseline_kw, Target: limit_kw, "On offer": offer_kw };
      return [when, ...lines(figures)].join("\n");
    }
    const range = (/** @type {Extent} */ { low_kw, mean_kw, high_kw }) => `${kilowatts(mean_kw)} (${fine(low_kw)} to ${fine(high_kw)})`;
    const ranges = [`Power ${range(nearest.power)}`, `On offer ${range(nearest.offer)}`];
    return [`${span(span_s)} from ${when}`, ...ranges, ...lines({ Target: nearest.limit_kw })].join("\n");
  }
}
