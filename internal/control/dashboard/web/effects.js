// What an action ends and leaves in force, and how far each change has got. Every dialog, list and receipt asks here,
// so that no two parts of the page disagree.

import { make } from "./dom.js";
import { asked, fullName, isPartOf, named, pending, span, together, utc } from "./format.js";

/** @type {Pick<Live, "open" | "calls" | "site">} */
let listed = { open: [] };
/** @type {string[]} */
let silent = [];

/** @param {Pick<Live, "open" | "calls" | "site">} listing the leader's latest */
export function noteListing(listing) {
  listed = listing;
}

/** @param {string[]} sites those that do not answer */
export function noteSilent(sites) {
  silent = sites;
}

/** This site's open commands, and the open calls for areas that it knows of. */
export const openCommands = () => [...(listed.calls ?? []), ...listed.open];

/**
 * When a command ends, or a scheduled one that names it takes over.
 * @param {Command} command
 */
export function endOf({ id, origin, end }) {
  const replaces = (/** @type {Command} */ next) =>
    pending(next) && (next.replaces === id || (origin && next.origin?.giver === origin.giver && next.origin.replaces === origin.id));
  const starts = openCommands().flatMap((next) => (replaces(next) ? [next.start] : []));
  return starts.reduce((first, start) => (Date.parse(start) < Date.parse(first) ? start : first), end);
}

/**
 * Site seconds until a command ends.
 * @param {Command | undefined} command
 * @param {string} now by the leader's clock: this computer's may be wrong
 */
export function secondsLeft(command, now) {
  return command ? ((Date.parse(endOf(command)) - Date.parse(now)) / 1000) * command.clock_scale : 0;
}

/**
 * Where a command stands, as the rest of a sentence about it.
 * @param {Command} command
 * @param {string} [now]
 */
export function fate(command, now) {
  const { outcome, ahead, start, end, ended_by } = command;
  if (ahead) return `is due at ${utc(start, now)}, and power is falling so as to be there in time`;
  if (outcome === "scheduled") return `is due at ${utc(start, now)}`;
  if (outcome === "active") return `is in force until ${utc(endOf(command), now)}`;
  if (outcome === "missed") return `was due at ${utc(start, now)}, and never started`;
  if (outcome === "completed") return `ran to its end at ${utc(end, now)}`;
  return `was ${outcome} by ${ended_by} at ${utc(end, now)}`;
}

/**
 * The sites that have yet to confirm their parts of an open call, or the early end of one.
 * @param {Command} command
 */
export function unconfirmed({ parts = [], outcome, ended_by }) {
  const open = outcome === "active" || outcome === "scheduled";
  return parts.filter(({ durable, withdrawn }) => (open ? !durable : ended_by && !withdrawn)).map(({ site }) => site);
}

/**
 * A sentence that says what became of a command, and at which sites that is not certain.
 * @param {Command} command
 */
export function account(command) {
  const { id, for_s, ended_by, started_at, start, origin } = command;
  const text = `the ${asked(command)} for ${span(for_s)} (${id}) ${fate(command)}`;
  const sites = unconfirmed(command);
  if (sites.length === 0) return text;
  if (!ended_by) return `${text}. It is not yet durable at ${sites.join(" or ")}: see Sites`;
  const [have, parts] = sites.length > 1 ? ["have", "their parts"] : ["has", "its part"];
  // The site that took a call is told of its end too, although that site may have no part in it.
  const hasPart = sites.some((site) => origin?.sites.includes(site) ?? true);
  const risk = started_at ? `, and may still hold ${parts}` : `, and may start ${parts} at ${utc(start)}`;
  return `${text}, but ${together(sites)} ${have} yet to confirm that${hasPart ? risk : ""}. This site keeps trying`;
}

/** The commands in force. A call stands for this site's part of it. */
export function inForce() {
  const active = listed.open.filter(({ outcome }) => outcome === "active");
  const calls = (listed.calls ?? []).filter(
    (call) => call.outcome === "active" || active.some((part) => isPartOf(part, call, listed.site)),
  );
  return [...calls, ...active.filter((command) => !calls.some((call) => isPartOf(command, call, listed.site)))];
}

/**
 * The commands that go on holding down the machines that an action is about.
 * @param {{area?: string | undefined, parts?: {site: string}[] | undefined}} scope an area if it has parts, and otherwise this site
 * @param {Command} [ended] what the action ends
 */
export function staying({ area, parts }, ended) {
  const goes = (/** @type {Command} */ other) =>
    ended && (isPartOf(other, ended, listed.site) || (Boolean(other.parts) === Boolean(ended.parts) && same(other, ended)));
  if (!parts) return listed.open.filter((other) => other.outcome === "active" && !goes(other));
  const includesThisSite = parts.some(({ site }) => site === listed.site);
  return inForce().filter((other) => !goes(other) && (other.parts ? other.area === area : includesThisSite));
}

/** @type {(one: Command, other: Command) => boolean} */
const same = (one, other) => fullName(one, listed.site) === fullName(other, listed.site);

/**
 * A sentence that names the commands that stay, or nothing.
 * @param {Command[]} commands
 */
export function leaves(commands) {
  const shown = 5;
  const more = commands.length > shown ? `, and ${commands.length - shown} more` : "";
  const siteFirst = commands.toSorted((a, b) => Number(Boolean(a.feed)) - Number(Boolean(b.feed)));
  return commands.length > 0 ? `It leaves in force the ${siteFirst.slice(0, shown).map(named).join(" and the ")}${more}.` : "";
}

/**
 * The sites of a call that cannot be told of its end now.
 * @param {Command} ended
 */
export const unreachable = ({ parts = [] }) => parts.filter(({ site }) => silent.includes(site));

/**
 * Warns of what goes on at other sites although a command is ended here.
 * @param {Command} ended
 */
export function goesOnElsewhere(ended) {
  if (ended.origin && !ended.parts) {
    return [make("p", "warn", "The call goes on without this site. The area's other sites keep their parts, and may take up this one.")];
  }
  return unreachable(ended).map(({ site, durable }) => {
    const risk = `${durable ? "will" : "may"} ${pending(ended) ? `start its part at ${utc(ended.start)}` : "keep its part"}`;
    return make("p", "warn", `The site ${site} does not answer, and ${risk} unless it can be told.`);
  });
}
