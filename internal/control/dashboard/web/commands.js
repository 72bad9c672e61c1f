// The list of commands, and what can be done with each.

import { getReport, problemOf, release } from "./api.js";
import { confirm, tell } from "./confirm.js";
import { arrange, byId, fill, make } from "./dom.js";
import { endOf, fate, goesOnElsewhere, inForce, leaves, secondsLeft, staying } from "./effects.js";
import { asked, countdown, figure, fullName, pending, sentence, span, upperFirst, utc } from "./format.js";
import { bindingLimits } from "./panels.js";
import { openTimeline } from "./timeline.js";

const pastPage = 10;
const openShown = 25;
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
  if (command.outcome === "released" || command.outcome === "cancelled") return { commands: [command] };
  const rest = command.outcome === "replaced" ? ". That command has not been touched" : "";
  return `nothing was released: the ${asked(command)} (${command.id}) ${fate(command)}${rest}`;
}

/** A row keeps its buttons, and so the focus, while its text changes. */
class Row {
  text = make("div", "");
  report = make("button", "report", "Report");
  areaReport = make("button", "area-report", "Area's report");
  timeline = make("button", "timeline", "Timeline");
  end = make("button", "end");
  element = make("li", "", this.text, make("div", "actions", this.report, this.areaReport, this.timeline, this.end));

  /**
   * @param {Command} command
   * @param {Status} status
   * @param {boolean} mayEnd
   */
  update(command, status, mayEnd) {
    const [{ id, outcome }, { at }] = [command, status];
    let [label, times] = [outcome, upperFirst(fate(command, at).replace(/^(was|is) /, ""))];
    if (command.ahead) label = "starting";
    else if (outcome === "active")
      [label, times] = [
        bindingLimits(status).some(({ command_id }) => command_id === id) ? "binds" : "in force",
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
    [this.timeline.hidden, this.timeline.ariaLabel] = [this.report.hidden || Boolean(command.parts), `Timeline of ${id}`];
    this.timeline.onclick = () => openTimeline(command);
    const call = command.origin?.id ?? "";
    [this.areaReport.hidden, this.areaReport.ariaLabel] = [!call || !command.started_at, `Report of ${call} at every site`];
    this.areaReport.onclick = () => openReport(`${call}@${command.origin?.giver}`);
  }
}

export class CommandList {
  pastShown = pastPage;
  /** @type {Map<string, Row>} */
  #rows = new Map();
  #allOpen = false;

  constructor() {
    byId("all-open").onclick = () => {
      this.#allOpen = !this.#allOpen;
    };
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
   * @param {Pick<Live, "open" | "past" | "older" | "situation" | "site">} live
   */
  update(session, status, live) {
    const { open, past, older } = live;
    byId("commands").classList.remove("unlisted");
    const active = open.filter((command) => command.outcome === "active");
    active.sort((a, b) => Number(Boolean(a.feed)) - Number(Boolean(b.feed)));
    const scheduled = open.filter((command) => command.outcome !== "active");
    const shown = this.#allOpen ? open.length : openShown;
    const groups = { active: active.slice(0, shown), scheduled: scheduled.slice(0, shown), past };
    byId("all-open").hidden = Math.max(active.length, scheduled.length) <= openShown;
    fill(
      byId("all-open"),
      this.#allOpen ? "Show fewer" : `Show all ${figure(active.length)} in force and ${figure(scheduled.length)} scheduled`,
    );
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
      arrange(byId(name), elements);
    }
    if (focused instanceof HTMLElement && focused !== document.activeElement) focused.focus({ preventScroll: true });
    byId("older").hidden = older === 0;
    fill(byId("older"), `Show older (${figure(older)})`);

    // With more than one in force, the operator picks from the list.
    const only = inForce().length === 1 ? inForce()[0] : undefined;
    byId("release").hidden = !session.can_command || !only;
    byId("release").onclick = () => only && confirmEnd(only, live, status.at);
  }
}

/**
 * @param {Command} command
 * @param {Pick<Live, "situation" | "site">} live
 * @param {string} now
 */
export function confirmEnd(command, live, now) {
  const scheduled = pending(command);
  const where = command.parts ? "at each site, as far as its other commands and limits allow" : "as far as any standing limit allows";
  const after = leaves(staying(command, command)) || `Power will ramp back up ${where}.`;
  const effect = scheduled ? `is due at ${utc(command.start, now)}.` : `has ${countdown(secondsLeft(command, now))} left. ${after}`;
  confirm({
    title: scheduled ? `Cancel the scheduled ${asked(command)}?` : `Release the ${asked(command)} early?`,
    verb: scheduled ? "Cancel the command" : "Release",
    subject: `The end of ${command.id}`,
    leave: "Keep it",
    body: [
      make("p", "", `It was called by ${command.by} and ${effect}`),
      ...(command.note ? [make("p", "note", command.note)] : []),
      ...goesOnElsewhere(command),
      make("p", "quiet", `Command ${command.id}`),
    ],
    reviewed: { situation: live.situation },
    act: () => end(command, live),
  });
}
