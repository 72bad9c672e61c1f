// The figures of the status: tiles, latency and requests.

import { byId, fill, make, row, setWidth } from "./dom.js";
import { endOf, secondsLeft } from "./effects.js";
import { age, countdown, figure, fine, kilowatts, money, percent, utc } from "./format.js";

const dayS = 24 * 3600;
const limitsShown = 2;

/** @type {Record<string, string>} the names of fleet.Refusal */
const refusals = {
  closed: "instances closed by the plan",
  batch: "no room within the token-time target",
  prefill: "no room for the prompt in time",
  memory: "KV memory full",
  context: "prompt longer than the context",
  model: "no instance serves the model",
  down: "no instance reachable",
  key_cap: "API key at its cap",
  busy: "routers or gates short of CPU",
  network: "a router's network is full",
  expired: "waited as long as it may",
  backlog: "no space to wait",
};

/**
 * Whether the site runs as it would with no command.
 * @param {Status} status
 */
const uncut = (status) => status.state === "normal" || status.slack;

/** @param {Status} status */
export function showStatus(status) {
  fill(byId("forecast-label"), uncut(status) ? "Deepest cut, if called now" : "Forecast");
  showTiles(status);
  fill(byId("latency"), ...status.service.latency.map(latencyOf));
  showRequests(status);
}

/**
 * @param {string} id
 * @param {string} value
 * @param {string} [unit]
 */
const showFigure = (id, value, unit = "") => fill(byId(id), value, make("small", "", unit));

/** @param {Status} status */
function showTiles(status) {
  const { state, command } = status;
  const inForce = state !== "normal" && state !== "releasing";
  showFigure("power", fine(status.power_kw), "kW");
  fill(byId("power-note"), `${status.estimated ? "estimated, not measured; " : ""}baseline ${kilowatts(status.baseline_kw)}`);
  showLimits(status);
  showOffer(status);
  showReadiness(status);

  const share = status.target_kw > 0 ? status.delivered_kw / status.target_kw : 1;
  showFigure("delivered", uncut(status) ? "–" : fine(status.delivered_kw), uncut(status) ? "" : "kW");
  const against =
    status.target_kw > 0 ? `${percent(share)} of the ${kilowatts(status.target_kw)} asked` : "the ceiling is above the baseline";
  // Of several that have ended, the one with the slowest release bounds power, and it need not be the last.
  const ended = state === "releasing" ? `no cut in force; ramping back after ${status.command_id}` : "no cut in force";
  fill(byId("delivered-note"), status.slack ? "the ceiling holds nothing back" : inForce ? against : ended);
  fill(byId("evidence"), ...(inForce && !status.slack ? evidenceOf(status) : []));
  byId("delivered-bar").className = `bar ${state === "short" ? "error" : ""}`;
  setWidth(byId("delivered-bar").firstElementChild, inForce && !status.slack ? share : 0);

  showFigure("left", inForce && command ? countdown(secondsLeft(command, status.at)) : "–");
  fill(byId("left-note"), command ? `${inForce ? "ends" : "ended"} at ${utc(endOf(command), status.at)}` : "no cut in force");
  showFigure("flex", figure(100 * status.flex_share), "%");
  const ahead = uncut(status) && status.flex_share > 0;
  fill(byId("flex-note"), ahead ? "ahead of a cut, for the commitment" : "off its first choice of pool");
  setWidth(byId("flex-bar").firstElementChild, status.flex_share);
}

/**
 * The three figures behind the cut delivered.
 * @param {Status} status
 */
function evidenceOf(status) {
  const { metered_cut_kw, metered_age_s = 0 } = status;
  return [
    metered_cut_kw === undefined ? row("Meter", "no reading", "warn") : row(`Meter, ${age(metered_age_s)} ago`, kilowatts(metered_cut_kw)),
    row("Engines", `${fine(status.own_cut_kw)} ± ${kilowatts(status.own_cut_error_kw)}`),
    row(`In ${figure(status.forecast_in_s)} s`, kilowatts(status.forecast_cut_kw)),
  ];
}

/**
 * The limits that hold machines back. Each feed can have one, and so can the site.
 * @param {Status} status
 */
export const bindingLimits = ({ limits, binding_limit }) => (limits ?? []).filter(({ name, binds }) => binds || name === binding_limit);

/**
 * The site's own commands have tiles of their own.
 * @param {Status} status
 */
function showLimits(status) {
  const binding = new Set(bindingLimits(status));
  const shown = (status.limits ?? []).filter((limit) => (limit.command_id ? limit.feed : binding.has(limit)));
  shown.sort((a, b) => Number(Boolean(a.feed)) - Number(Boolean(b.feed)) || Number(b.shortfall_kw > 0) - Number(a.shortfall_kw > 0));
  const lines = shown.slice(0, limitsShown).map((limit) => {
    const figures = `${kilowatts(limit.power_kw)} against ${kilowatts(limit.limit_kw)}`;
    return make("p", limit.shortfall_kw > 0 ? "error" : "", `${limit.name} ${binding.has(limit) ? "binds" : "is in force"}: ${figures}`);
  });
  if (shown.length > limitsShown) lines.push(make("p", "", `and ${figure(shown.length - limitsShown)} more: see Feeds`));
  fill(byId("limit"), ...lines);
}

/** @param {Status} status */
function showOffer(status) {
  showFigure("offer", fine(status.available_kw), "kW");
  const withNotice = `${kilowatts(status.available_with_notice_kw)} with 5 min notice`;
  const firm = uncut(status) ? `firm, if called now; ${withNotice}` : "firm, from this baseline";
  fill(byId("offer-note"), status.leaderless ? make("span", "error", "no call can be taken without a leader") : firm);
  const least = status.least_offer;
  if (!least) return fill(byId("least-offer"), "lowest: not known yet");
  const over = least.over_s < dayS ? age(least.over_s) : "24 h";
  const tone = least.kw < status.commitment_kw ? "warn" : "";
  fill(byId("least-offer"), make("span", tone, `lowest in ${over}: ${kilowatts(least.kw)}, at ${utc(least.at, status.at)}`));
}

/** @param {Status} status */
function showReadiness(status) {
  showFigure("readiness", fine(status.readiness_kw), "kW");
  const { per_day, per_mwh, currency } = status.readiness_cost;
  const saved = status.between_cuts === "save" ? `; saving ${kilowatts(status.saved_kw)}` : "";
  fill(byId("readiness-note"), `${money(per_day < 0.005 ? 0 : per_day, currency)} a day, at ${money(per_mwh, currency)}/MWh${saved}`);
  const differing = (status.paces ?? []).filter((pace) => figure(pace.token_ms) !== figure(pace.token_ms_under_save));
  const describe = (/** @type {(typeof differing)[0]} */ pace) =>
    make("p", "", `${pace.pool}: ${figure(pace.token_ms)} ms a token, or ${figure(pace.token_ms_under_save)} without it`);
  fill(byId("paces"), ...differing.map(describe));
  const lackKW = status.commitment_kw - status.available_kw;
  const lack = uncut(status) && lackKW >= 0.05 ? [make("span", "warn", `; the offer is ${kilowatts(lackKW)} below it`)] : [];
  fill(
    byId("commitment"),
    ...(status.commitment_kw > 0 ? [`commitment ${kilowatts(status.commitment_kw)}`, ...lack] : ["no commitment is set"]),
  );
}

/** @param {Latency} latency */
function latencyOf(latency) {
  // The first token's allowance grows with the prompt, so only the routers' own count says what was late.
  const late = latency.late_per_s >= 0.01;
  const verdict = late
    ? make("span", "error", `${figure(latency.late_per_s, 2)}/s late`)
    : make("span", "quiet", latency.answers_per_s >= 0.01 ? "none late" : "no traffic");
  return make(
    "div",
    "class",
    make("h3", "", latency.class, verdict),
    ...gauge(
      "First token",
      1000 * latency.first_token_p50_s,
      1000 * latency.first_token_p99_s,
      1000 * latency.first_token_target_s,
      late,
      "+",
    ),
    ...gauge("Each token", latency.per_token_p50_ms, latency.per_token_p99_ms, latency.per_token_target_ms, late, ""),
  );
}

/**
 * A bar that is full at the target.
 * @param {string} label
 * @param {number} medianMs
 * @param {number} tailMs
 * @param {number} targetMs
 * @param {boolean} late
 * @param {string} more marks a target that is a least value
 */
function gauge(label, medianMs, tailMs, targetMs, late, more) {
  const tone = late && tailMs > targetMs ? "error" : tailMs > 0.9 * targetMs ? "warn" : "";
  const bar = make("div", `bar ${tone}`, make("i", "tail"), make("i", ""));
  setWidth(bar.firstElementChild, tailMs / targetMs);
  setWidth(bar.lastElementChild, medianMs / targetMs);
  // Status gives 0 if nothing was timed, and an answer that is not streamed has no first token to time.
  const times = tailMs > 0 ? `${figure(medianMs)} · ${figure(tailMs)} of` : "not timed; target";
  return [row(label, `${times} ${figure(targetMs)}${more} ms`), bar];
}

/** @param {Status} status */
function showRequests({ service, backlog }) {
  const refused = Object.entries(service.refused_per_s).sort(([, a], [, b]) => b - a);
  const rows = refused.map(([reason, perS]) =>
    row(`Refused: ${refusals[reason] ?? reason}`, `${perS < 0.1 ? "<0.1" : fine(perS)}/s`, "error"),
  );
  const accepted = row("Accepted", `${fine(service.accepted_per_s)}/s`);
  fill(byId("requests"), accepted, ...backlogRows(backlog), ...(rows.length > 0 ? rows : [row("Refused", "none")]));
}

/**
 * A site with no work that can wait gets no rows.
 * @param {Status["backlog"]} backlog
 */
function backlogRows(backlog) {
  if (!backlog || backlog.requests + backlog.arriving_per_s === 0) return [];
  if (backlog.requests === 0) return [row("Waiting", "none")];
  return [
    row("Waiting", figure(backlog.requests)),
    row("Longest wait", age(backlog.longest_s)),
    row("Held back", `${percent(backlog.held_share)} of ${fine(backlog.arriving_per_s)}/s`),
  ];
}
