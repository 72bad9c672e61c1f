// The list of commands, and what can be done with each.

import { getReport, problemOf, release } from "./api.js";
import { confirm, tell } from "./confirm.js";
import { byId, fill, make } from "./dom.js";
import { asked, countdown, fate, figure, fullName, isPartOf, named, pending, sentence, span, upperFirst, utc } from "./format.js";
import { endOf, secondsLeft } from "./panels.js";

const pastPage = 10;
// command.MaxCommands
const mostPast = 2000;

/** @param {string} id */
export async function openReport(id) {
  // A tab may be opened only during the click itself.
  const tab = open("");
  const report = await getReport(id).catch(problemOf);
  if (report instanceof Error || !tab) {
    tab?.close();
    tell("error", `No report for ${id}: ${report instanceof Error ? report.message : "the browser blocked its tab"}.`);
    return;
  }
  tab.location.replace(URL.createObjectURL(new Blob([report.html], { type: "text/html" })));
}

/**
 * The controllers answer with the command as it stands, which may have ended in another way before.
 * @param {Command} shown
 * @param {Pick<Live, "situation" | "site">} live
 */
async function end(shown, { situation, site }) {
  const command = await release(fullName(shown, site), situation);
  const what = `the ${asked(command)} (${command.id})`;
  if (command.outcome !== "released" && command.outcome !== "cancelled") {
    const rest = command.outcome === "replaced" ? ". That command has not been touched" : "";
    return { done: false, text: `nothing was released: ${what} ${fate(command)}${rest}` };
  }
  const holding = (command.parts ?? []).filter(({ withdrawn }) => !withdrawn).map(({ site }) => site);
  const rest = holding.length > 0 ? `, but ${holding.join(" and ")} has yet to confirm that, and will be told until it does` : "";
  return { done: true, text: `${what} ${fate(command)}${rest}`, unconfirmed: holding.length > 0 };
}

/** A row keeps its buttons, and so the focus, while its text changes. */
class Row {
  text = make("div", "");
  report = make("button", "report", "Report");
  areaReport = make("button", "area-report", "Area's report");
  end = make("button", "end");
  element = make("li", "", this.text, make("div", "actions", this.report, this.areaReport, this.end));

  /**
   * @param {Command} command
   * @param {Status} status
   * @param {boolean} mayEnd
   */
  update(command, { at, command_id }, mayEnd) {
    const { id, outcome } = command;
    let [label, times] = [outcome, upperFirst(fate(command, at).replace(/^(was|is) /, ""))];
    if (command.ahead) label = "starting";
    else if (outcome === "active")
      [label, times] = [
        id === command_id ? "binds" : "in force",
        `${countdown(secondsLeft(command, at))} left, until ${utc(endOf(command), at)}`,
      ];
    if (command.started_at) times += `; started ${utc(command.started_at, at)}`;
    fill(
      this.text,
      make("h3", "", `${upperFirst(asked(command))} for ${span(command.for_s)}`, make("span", `tag ${outcome}`, label)),
      make("p", "", times),
      ...(command.warning && outcome === "scheduled" ? [make("p", "warn", sentence(command.warning))] : []),
      make("p", "quiet", `By ${command.by} · ${id}`),
      ...(command.note ? [make("p", "note", command.note)] : []),
    );
    const verb = pending(command) ? "Cancel" : "Release";
    this.element.dataset.id = id;
    fill(this.end, `${verb}…`);
    [this.end.hidden, this.end.ariaLabel] = [!mayEnd, `${verb} ${id}`];
    [this.report.hidden, this.report.ariaLabel] = [!command.started_at || Boolean(command.feed), `Report of ${id}`];
    this.report.onclick = () => openReport(id);
    const call = command.origin?.id ?? "";
    [this.areaReport.hidden, this.areaReport.ariaLabel] = [!call || !command.started_at, `Report of ${call} at every site`];
    this.areaReport.onclick = () => openReport(`${call}@${command.origin?.giver}`);
  }
}

export class CommandList {
  pastShown = pastPage;
  /** @type {Map<string, Row>} */
  #rows = new Map();

  constructor() {
    byId("older").onclick = () => {
      this.pastShown = Math.min(4 * this.pastShown, mostPast);
    };
  }

  /**
   * Only a leader can list the commands, but status has the one that binds and the next.
   * @param {Session} session
   * @param {Status} status
   */
  updateFromStatus(session, status) {
    const open = [status.command, status.next].flatMap((command) => (command?.outcome.match(/^(active|scheduled)$/) ? [command] : []));
    this.update({ ...session, can_command: false }, status, { open, past: [], older: 0, situation: "" });
    byId("commands").classList.add("unlisted");
  }

  /**
   * @param {Session} session
   * @param {Status} status
   * @param {Pick<Live, "open" | "past" | "older" | "situation" | "calls" | "site">} live
   */
  update(session, status, live) {
    const { open, past, older } = live;
    byId("commands").classList.remove("unlisted");
    const active = open.filter((command) => command.outcome === "active");
    const groups = { active, scheduled: open.filter((command) => !active.includes(command)), past };
    const [earlier, focused] = [this.#rows, document.activeElement];
    this.#rows = new Map();
    for (const [name, commands] of Object.entries(groups)) {
      const elements = commands.map((command) => {
        const row = earlier.get(command.id) ?? new Row();
        this.#rows.set(command.id, row);
        row.update(command, status, session.can_command && name !== "past");
        row.end.onclick = () => confirmEnd(command, live, status.at);
        return row.element;
      });
      const list = byId(name);
      if (elements.length !== list.children.length || elements.some((element, i) => element !== list.children[i])) {
        list.replaceChildren(...elements);
      }
    }
    if (focused instanceof HTMLElement && focused !== document.activeElement) focused.focus({ preventScroll: true });
    byId("older").hidden = older === 0;
    fill(byId("older"), `Show older (${figure(older)})`);

    // A part stands for its whole call here. With more than one in force, the operator picks from the list.
    const calls = (live.calls ?? []).filter((call) => call.outcome === "active" || active.some((part) => isPartOf(part, call, live.site)));
    const inForce = [...calls, ...active.filter((command) => !calls.some((call) => isPartOf(command, call, live.site)))];
    const only = inForce.length === 1 ? inForce[0] : undefined;
    byId("release").hidden = !session.can_command || !only;
    byId("release").onclick = () => only && confirmEnd(only, live, status.at);
  }
}

/**
 * @param {Command} command
 * @param {Pick<Live, "open" | "situation" | "site">} live
 * @param {string} now
 */
export function confirmEnd(command, live, now) {
  const scheduled = pending(command);
  const goes = (/** @type {Command} */ other) => (command.parts ? isPartOf(other, command, live.site) : other.id === command.id);
  const others = live.open.filter((other) => other.outcome === "active" && !goes(other));
  const after = others.length > 0 ? `This leaves in force the ${others.map(named).join(" and the ")}.` : "Power will ramp back up.";
  const effect = scheduled ? `is due at ${utc(command.start, now)}.` : `has ${countdown(secondsLeft(command, now))} left. ${after}`;
  confirm({
    title: scheduled ? `Cancel the scheduled ${asked(command)}?` : `Release the ${asked(command)} early?`,
    verb: scheduled ? "Cancel the command" : "Release",
    subject: `The end of ${command.id}`,
    leave: "Keep it",
    body: [
      make("p", "", `It was called by ${command.by} and ${effect}`),
      ...(command.note ? [make("p", "note", command.note)] : []),
      ...(command.area && !command.parts
        ? [make("p", "warn", "The other sites of the area keep their parts, and may take up this one.")]
        : []),
      make("p", "quiet", `Command ${command.id}`),
    ],
    reviewed: { situation: live.situation },
    act: () => end(command, live),
  });
}
