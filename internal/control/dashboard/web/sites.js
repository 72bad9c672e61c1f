// The other sites, and the calls for areas that this one took or has a part in.

import { openReport } from "./commands.js";
import { byId, cell, control, fill, make, table } from "./dom.js";
import { fate } from "./effects.js";
import { asked, fullName, kilowatts, onlyHolds, pending, span, together, upperFirst } from "./format.js";

/** @param {FleetSite} site */
function siteCells(site) {
  const where = [cell(site.site), cell(site.area)];
  if (!site.state) return [...where, Object.assign(cell(site.trouble ?? "", "error"), { colSpan: 4 })];
  return [...where, cell(site.state), ...[site.power_kw, site.available_kw, site.available_alone_kw].map((kw) => cell(kilowatts(kw ?? 0)))];
}

/**
 * The sites that do not answer. Any of them may have taken a call that no other site knows of.
 * @param {FleetSite[]} sites
 */
export const silentSites = (sites) => sites.filter(({ state }) => !state).map(({ site }) => site);

/**
 * @param {PartStanding} part
 * @param {boolean} isCut
 */
const partCells = (part, isCut) => [
  cell(part.site),
  cell(isCut && onlyHolds(part.kw) ? "to its baseline" : kilowatts(part.kw)),
  part.durable ? cell("yes") : cell("not yet", "warn"),
  cell(part.outcome === "active" ? kilowatts(part.delivered_kw) : ""),
  cell(part.shortfall_kw > 0 ? kilowatts(part.shortfall_kw) : "", "error"),
  cell(part.reason ?? "", "quiet"),
];

/** A call keeps its button, and so the focus, while its figures change. */
class Call {
  text = make("div", "");
  report = make("button", "report", "Report");
  end = make("button", "end");
  element = make("li", "", this.text, make("div", "actions", this.report, this.end));

  /**
   * @param {Standing} standing
   * @param {string} now
   * @param {string} name the call's full name
   */
  update({ command, parts }, now, name) {
    const isCut = command.limit_kw === undefined;
    // The table can be wider than a phone, so the shortfalls are also said above it.
    const short = parts.filter((part) => part.shortfall_kw >= 0.05).map((part) => `${kilowatts(part.shortfall_kw)} at ${part.site}`);
    fill(
      this.text,
      make("h3", "", `${upperFirst(asked(command))} for ${span(command.for_s)}`),
      make("p", "quiet", `By ${command.by} · ${command.id} · ${fate(command, now)}`),
      ...(short.length > 0 ? [make("p", "error", `Short by ${together(short)}.`)] : []),
      table(
        ["Site", isCut ? "Cut" : "Ceiling", "Durable", "Delivered", "Shortfall", ""],
        parts.map((part) => partCells(part, isCut)),
      ),
    );
    [this.report.hidden, this.report.ariaLabel] = [pending(command), `Report of ${command.id} at every site`];
    this.report.onclick = () => openReport(name);
    const verb = pending(command) ? "Cancel" : "Release";
    fill(this.end, `${verb}…`);
    this.end.ariaLabel = `${verb} ${command.id} at every site`;
  }
}

export class SiteList {
  /** @type {Map<string, Call>} */
  #calls = new Map();

  /**
   * @param {Fleet} fleet
   * @param {((command: Command) => void) | undefined} end unset if the viewer may not
   */
  update({ sites, commands, at }, end) {
    byId("sites").hidden = byId("area-label").hidden = sites.length < 2;
    const silent = silentSites(sites);
    const unknown = `A call that ${silent.join(" or ")} has taken and not yet sent here is not listed, and starts when it arrives.`;
    fill(
      byId("site-table"),
      table(["Site", "Area", "State", "Power", "On offer", "Alone"], sites.map(siteCells)),
      ...(silent.length > 0 ? [make("p", "quiet", unknown)] : []),
    );

    const areas = control("area", HTMLSelectElement);
    for (const { area } of sites) {
      if (![...areas.options].some(({ value }) => value === area)) areas.add(new Option(`All sites in ${area}`, area));
    }

    const earlier = this.#calls;
    const nameOf = (/** @type {Standing} */ { command }) => fullName(command, sites[0]?.site);
    this.#calls = new Map(commands.map(nameOf).map((id) => [id, earlier.get(id) ?? new Call()]));
    for (const [id, call] of earlier) if (!this.#calls.has(id)) call.element.remove();
    for (const standing of commands) {
      const call = this.#calls.get(nameOf(standing));
      if (!call) continue;
      call.update(standing, at, nameOf(standing));
      [call.end.hidden, call.end.onclick] = [!end, () => end?.(standing.command)];
      if (!call.element.isConnected) byId("area-calls").append(call.element);
    }
  }
}
