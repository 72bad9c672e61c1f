// The top of the page: the site's state, and everything that is wrong with it.

import { byId, fill, make } from "./dom.js";
import { age, asked, figure, kilowatts, onlyHolds, sentence, some, span, upperFirst, utc } from "./format.js";

const namesShown = 8;
const warningsShown = 4;
const tones = { healthy: "good", degraded: "warn", outage: "error" };

/**
 * @param {string} tone
 * @param {string} headline
 * @param {string} detail
 */
const notice = (tone, headline, detail) => make("p", `notice ${tone}`, make("b", "", headline), " ", make("span", "", detail));

/**
 * @param {string} state
 * @param {string} summary
 * @param {string} condition
 * @param {string} tone
 */
function showState(state, summary, condition, tone) {
  [byId("state").dataset.state, byId("health").className] = [state, `card health ${tone}`];
  fill(byId("state"), state);
  fill(byId("summary"), summary);
  fill(byId("condition"), upperFirst(condition));
  document.title = `${upperFirst(condition)}, ${state} · Ebbgate`;
}

/**
 * Old figures stay on show, greyed, but nothing is claimed about the present.
 * @param {string} cause
 * @param {number | undefined} ageS undefined if there has never been a status
 */
export function showNoStatus(cause, ageS) {
  const summary = ageS === undefined ? "It is not known whether a cut is in force." : `The figures below are ${age(ageS)} old.`;
  showState("unknown", summary, "no status", "error");
  fill(byId("nodes"), make("p", "error", `Still trying: ${cause || "no controller has answered"}.`));
  const advice = "Routers and gates start, hold and end recorded cuts by themselves, but delivery cannot be confirmed from here.";
  fill(byId("notices"), notice("error", "No current status.", advice));
}

/**
 * @param {Status} status
 * @param {Command[]} calls the open ones for areas
 * @param {string[]} silent the sites that do not answer
 */
export function showHealth(status, calls, silent) {
  const { health } = status;
  const unknown = silent.length > 0 ? ` A call may be open at ${silent.join(" or ")}, which cannot be asked.` : "";
  showState(health.live_gates > 0 ? status.state : "unknown", summary(status, calls) + unknown, health.condition, tones[health.condition]);
  const leads = status.leaderless ? "none leads" : `${status.leader} leads`;
  const resting = ["stopping", "off", "waking", "stuck"].reduce((sum, state) => sum + (status.rest_counts?.[state] ?? 0), 0);
  fill(
    byId("nodes"),
    tier("Controllers", leads, health.spare_controllers, health.dead_controllers),
    tier("Routers", `${figure(health.live_routers)} up`, health.spare_routers, health.dead_routers),
    tier("Gates", `${figure(health.live_gates)} up${resting ? `, ${figure(resting)} resting` : ""}`, health.spare_gates, health.dead_gates),
  );
  fill(byId("notices"), ...notices(status));
}

/** @param {string[]} names */
function nameList(names) {
  const first = names.slice(0, namesShown).join(", ");
  if (names.length <= namesShown) return make("span", "", first);
  const rest = names.slice(namesShown);
  return make("details", "", make("summary", "", `${first} and ${figure(rest.length)} more`), rest.join(", "));
}

/**
 * @param {string} label
 * @param {string} alive
 * @param {number} spare
 * @param {string[]} dead
 */
function tier(label, alive, spare, dead) {
  const margin = make("span", spare > 0 ? "" : "warn", spare > 0 ? `can lose ${figure(spare)}` : "none to spare");
  const line = make("p", "", make("b", "", label), ` ${alive} · `, margin);
  return make("div", "", line, ...(dead.length > 0 ? [make("div", "dead error", make("b", "", "Dead: "), nameList(dead))] : []));
}

/**
 * @param {Status} status
 * @param {Command[]} calls
 */
function summary({ state, slack, command, next, at, limits }, calls) {
  const feeds = new Set((limits ?? []).flatMap(({ feed, command_id }) => (feed && command_id ? [feed] : [])));
  let then = feeds.size > 0 ? ` A ceiling is in force on the ${feeds.size > 1 ? "feeds" : "feed"} ${some([...feeds], 3)}.` : "";
  if (next) then += ` Next: a ${asked(next)} for ${span(next.for_s)} at ${utc(next.start, at)}.`;
  const call = calls.find(({ outcome }) => outcome === "active");
  if (call && (state === "releasing" || state === "normal"))
    return `No cut is in force at this site, but the ${asked(call)} goes on.${then}`;
  if (state === "releasing") return `The cut has ended, and power is ramping back.${then}`;
  if (state === "normal" || !command) return `No cut is in force.${then}`;
  if (slack) return `No cut is in force: the ${asked(command)} holds nothing back.${then}`;
  const holds = command.origin && onlyHolds(command.cut_kw ?? Number.POSITIVE_INFINITY) ? " It holds this site to its baseline." : "";
  return `A ${asked(command)}, called by ${command.by}.${holds}${then}`;
}

/** @param {Status} status */
function notices(status) {
  const found = status.health.outages.map((outage) => notice("error", "Outage.", sentence(outage)));
  if (status.state === "short") {
    const figures = `The cut is ${kilowatts(status.delivered_kw)} now, and is forecast to reach ${kilowatts(status.deliverable_kw)} of the ${kilowatts(status.target_kw)} asked. Its Timeline names any answers that hold it back.`;
    found.push(notice("error", `Short by ${kilowatts(status.shortfall_kw)}.`, `${sentence(status.reason)} ${figures}`));
  }
  if (status.leaderless) {
    found.push(notice("error", "No leader.", `Status is from ${status.stand_in}, whose record is ${age(status.record_age_s ?? 0)} old.`));
  }
  for (const { pool, down } of status.pools) {
    if (down > 0) found.push(notice("warn", "Engines down.", `${figure(down)} in the pool ${pool}: see Instances.`));
  }
  if (status.old_plan.length > 0) found.push(make("div", "notice warn", make("b", "", "On an old plan: "), nameList(status.old_plan)));
  // A warning may begin with a name or an id, whose case must stay as it is.
  const warnings = (status.warnings ?? []).map((warning) => notice("warn", "Warning:", `${warning}.`));
  if (warnings.length <= warningsShown + 1) return [...found, ...warnings];
  const more = make("summary", "", `${figure(warnings.length - warningsShown)} more warnings`);
  return [...found, ...warnings.slice(0, warningsShown), make("details", "folded", more, ...warnings.slice(warningsShown))];
}
