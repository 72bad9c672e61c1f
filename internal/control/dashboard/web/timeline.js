// Where a command's time went, and whose answers held it back.

import { getCommand, problemOf } from "./api.js";
import { byId, cell, control, fill, make, setWidth, table } from "./dom.js";
import { asked, figure, utc } from "./format.js";

const dialog = control("timeline-dialog", HTMLDialogElement);
const pollMs = 1000;
// forecast.DeadlineS and planner.SlowRatio
const [deadlineS, slowRatio] = [10, 1.3];
let watching = new AbortController();

/** @param {number | null | undefined} atS */
function after(atS) {
  if (atS === null || atS === undefined) return "–";
  return atS < 1 ? `${figure(1000 * atS)} ms` : `${figure(atS, 1)} s`;
}

/** @param {Timeline} timeline */
function phases(timeline) {
  const pools = Object.entries(timeline.closed ?? {});
  const endS = Math.max(deadlineS, ...pools.map(([, { count, done, all_s }]) => (done < count ? timeline.followed_s : (all_s ?? 0))));
  /** @type {(...timesS: (number | null)[]) => HTMLElement} */
  const bar = (...timesS) => {
    const parts = ["all", "tail", ""].map((className) => make("i", className));
    for (const [i, part] of parts.entries()) setWidth(part, (timesS[i] ?? timesS[0] ?? 0) / endS);
    return make("td", "extent", make("div", `bar ${(timesS[0] ?? 0) > deadlineS ? "warn" : ""}`, ...parts));
  };
  /** @type {(label: string, atS: number | undefined) => HTMLElement[][]} */
  const step = (label, atS) => (atS === undefined ? [] : [[...[label, "", "", "", after(atS)].map((text) => cell(text)), cell("")]]);
  /** @type {(label: string, progress: Progress, untilS?: number) => HTMLElement[]} */
  const spread = (label, { count, done, half_s, p90_s, all_s }, untilS = 0) => [
    cell(label),
    cell(`${figure(done)} of ${figure(count)}`, done < count ? "warn" : ""),
    ...[half_s, p90_s, all_s].map((atS) => cell(after(atS))),
    untilS > 0 && count > 0 ? bar(all_s ?? untilS, p90_s, half_s) : cell(""),
  ];
  /** @param {Delivery} told */
  const delivery = ({ routers, gates, cut_short }) =>
    Object.entries({ routers, gates }).map(([role, arrivals]) => {
      let note = arrivals.last?.[0] ? `the last was ${arrivals.last[0].node}` : "";
      if (cut_short && arrivals.done < arrivals.count) note = "that leader was lost before it could hear from the rest";
      return spread(`On the ${role}`, arrivals).with(-1, cell(note, "quiet"));
    });
  return table(
    ["Phase", "Done", "Half", "90%", "All", ""],
    [
      ...step("Durable", timeline.durable_s),
      ...step(`Planned by ${timeline.leader}`, timeline.planned_s),
      ...step("Acknowledged", timeline.acknowledged_s),
      ...delivery(timeline),
      ...(timeline.takeovers ?? []).flatMap((next) => [
        ...step(`${next.leader} took over, ${after(next.planned_s - next.last_plan_s)} after the last plan`, next.planned_s),
        ...delivery(next),
      ]),
      ...pools.map(([pool, closed]) => {
        const reopened = closed.reopened > 0 ? ` (${figure(closed.reopened)} more reopened or lost)` : "";
        return spread(`Closed and empty in ${pool}${reopened}`, closed, timeline.followed_s);
      }),
    ],
  );
}

/**
 * @param {string} title
 * @param {string} when heads the column of times
 * @param {Held[]} instances
 */
function heldTable(title, when, instances) {
  /** @param {Held} held */
  const cells = ({ machine, instance, at_s, answers = 0, slowdown = 0, api_key, request_id, answer_tokens, answer_began_s }) => [
    cell(machine),
    cell(answers > 1 ? `${instance}, with ${figure(answers)} answers` : instance),
    cell(after(at_s)),
    cell(api_key ?? "–"),
    cell(answer_began_s === undefined ? "–" : `${figure(answer_tokens ?? 0)} tokens in ${after(at_s - answer_began_s)}`),
    cell(answer_began_s === undefined ? "–" : `${figure(Math.abs(answer_began_s))} s ${answer_began_s > 0 ? "into" : "before"} the cut`),
    cell(slowdown > 0 ? `${figure(slowdown, 1)}×` : "–", slowdown >= slowRatio ? "warn" : ""),
    cell(request_id ?? "", "quiet"),
  ];
  const heads = ["Machine", "Instance", when, "API key", "Oldest answer", "Begun", "Step time", "Request"];
  return instances.length > 0 ? [make("h3", "", title), table(heads, instances.map(cells))] : [];
}

/** @param {Timeline} timeline */
function describe(timeline) {
  const last = Object.values(timeline.closed ?? {}).flatMap((closed) => closed.last ?? []);
  /** @param {Share} share */
  const blame = ({ api_key, machine, slowdown, instances, over_s, longest_answer_tokens }) => [
    cell(machine ?? `the key ${api_key}`),
    cell(slowdown ? `steps ${figure(slowdown, 1)}× as long` : machine ? "answers begun in the cut" : "long answers"),
    ...[figure(instances), after(over_s), `${figure(longest_answer_tokens)} tokens`].map((text) => cell(text)),
  ];
  const shares = table(
    ["Key or machine", "Cause", "Closed instances", `Their time past ${deadlineS} s`, "Longest answer"],
    (timeline.held_by ?? []).map(blame),
  );
  return [
    make("p", "quiet", `Times count from ${utc(timeline.from)}. Closed instances were last looked at after ${after(timeline.followed_s)}.`),
    phases(timeline),
    ...(timeline.held_by ? [make("h3", "", "What held it back"), shares] : []),
    ...heldTable("Still busy", "As of", timeline.busy ?? []),
    ...heldTable("Last to be empty", "Empty after", last.sort((a, b) => b.at_s - a.at_s).slice(0, 5)),
    make("p", "quiet", "Step time is against the engine's profile. A closed instance draws power until its last answer ends."),
  ];
}

/**
 * Shows a command's timeline, and keeps it current until it is closed.
 * @param {Command} command
 */
export async function openTimeline(command) {
  watching.abort();
  watching = new AbortController();
  const { signal } = watching;
  fill(byId("timeline-title"), `Timeline of the ${asked(command)} (${command.id})`);
  for (const id of ["timeline-body", "timeline-error"]) fill(byId(id));
  getSelection()?.empty();
  dialog.showModal();
  while (dialog.open) {
    const found = await getCommand(command.id).catch(problemOf);
    if (signal.aborted) return;
    fill(byId("timeline-error"), found instanceof Error ? `This is not current: ${found.message}.` : "");
    const none = "It has no timeline. Only the last 16 commands that bound the whole site have one, and a leader's death can lose it.";
    // The reader may be copying a request's id.
    if (!(found instanceof Error) && getSelection()?.type !== "Range")
      fill(byId("timeline-body"), ...(found.timeline ? describe(found.timeline) : [make("p", "", none)]));
    await new Promise((resolve) => setTimeout(resolve, pollMs));
  }
}

byId("timeline-close").onclick = () => dialog.close();
