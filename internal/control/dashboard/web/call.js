// Giving a cut or a ceiling, now or for later. The leader reads the form, as the command line would, and what it read is what is confirmed and sent.

import { curtail, getCommand, getDraft, problemOf } from "./api.js";
import { confirm } from "./confirm.js";
import { byId, control, fill, make, row } from "./dom.js";
import { endOf, goesOnElsewhere, leaves, noteListing, openCommands, staying, unreachable } from "./effects.js";
import { asked, figure, kilowatts, named, onlyHolds, pending, percent, sentence, span, utc } from "./format.js";

const dialog = control("call-dialog", HTMLDialogElement);
const form = control("call-form", HTMLFormElement);
const when = control("when", HTMLSelectElement);
const replaces = control("replaces", HTMLSelectElement);
const fields = ["area", "feed", "cut", "hold", "at", "replaces", "note"];
// A forecast is asked for more than twice a second.
const staleMs = 2500;

/** @param {string} id */
function field(id) {
  const element = byId(id);
  return element instanceof HTMLSelectElement ? element : control(id, HTMLInputElement);
}

/** The form as a query, character for character. The size goes by its kind, so that no release can take a ceiling for a cut. */
function typed() {
  const given = fields.filter((id) => !field(id).disabled);
  return String(new URLSearchParams(given.map((id) => [id === "cut" ? field("kind").value : id, field(id).value])));
}

/** @param {Preview} preview */
function verdict(preview) {
  if (preview.reason) return make("p", "error", `${sentence(preview.reason)} Check its unit.`);
  if (preview.firm) return make("p", "good", "Firm: this is within the offer.");
  const shortKW = preview.cut_kw - preview.deliverable_kw;
  if (shortKW > 0) return make("p", "error", `Expect a shortfall of ${kilowatts(shortKW)}. No request is refused to make it up.`);
  return make("p", "warn", "Beyond the offer: it may be reached late, or not held in full.");
}

/**
 * @param {Part[]} parts
 * @param {string} [warning] why it looks out of reach
 * @param {string[]} [held] the parts that the area's sites hold already
 */
function division(parts, warning, held) {
  const firm = parts.every(({ kw, offer_kw, basis }) => kw < 0.01 || (basis === "offer" && kw <= offer_kw));
  return [
    firm ? make("p", "good", "Firm: this is within the sites' offers.") : make("p", "warn", "Beyond the offers of the sites that answer."),
    ...(warning ? [make("p", "error", `${sentence(warning)} Check its unit.`)] : []),
    ...(held ? [make("p", "warn", `The area is already called: its sites hold ${held.join(" and ")}. Cuts do not add up.`)] : []),
    ...parts.map(({ site, kw, offer_kw, basis }) => {
      const part = onlyHolds(kw) ? "is held to its baseline" : `cuts ${kilowatts(kw)}`;
      return row(site, `${part}, and ${basis === "offer" ? `offers ${kilowatts(offer_kw)}` : "does not answer"}`);
    }),
    make("p", "quiet", "This is the division by present offers. It is made again when the call is recorded."),
  ];
}

/**
 * The most that a command in force lets the site draw.
 * @param {Command} command
 */
const allowedKW = ({ limit_kw, cut_kw, baseline }) => limit_kw ?? (baseline?.kw ?? 0) - (cut_kw ?? 0);

/**
 * Whether a command is on the form's feed or, like the form's, on none. No other is replaced by it, or measured against it.
 * @param {Command} command
 */
const onSameFeed = ({ feed = "" }) => feed === field("feed").value;

/**
 * The open commands that the form's can replace. Only the site that took a call can replace it.
 * @param {string} area empty for this site alone
 */
const replaceable = (area) => openCommands().filter((c) => (area ? c.parts && !c.origin && c.area === area : !c.parts && onSameFeed(c)));

/** The command that the form replaces, if that is still open. */
const chosen = () => replaceable(field("area").value).find(({ id }) => id === replaces.value);

export class CallForm {
  /** @type {Status | undefined} unset while there is no current one */
  #status;
  /** The fields whose problems are shown: not one that is still being typed in for the first time. */
  #judged = new Set();
  #asking = false;
  #readAt = 0;
  /** The forecast in the confirmation, which is kept as current as the form's. */
  #confirming = make("div", "preview");

  constructor() {
    byId("call").onclick = () => this.open("cut");
    byId("ceiling").onclick = () => this.open("ceiling");
    byId("call-cancel").onclick = () => dialog.close();
    when.onchange = () => this.#showWhen();
    form.oninput = () => this.#forecast();
    form.onchange = ({ target }) => target instanceof HTMLElement && this.#judged.add(target.id);
    form.onsubmit = (event) => {
      event.preventDefault();
      this.#review();
    };
  }

  /**
   * @param {"cut" | "ceiling"} kind
   * @param {string} [feed]
   */
  open(kind, feed = "") {
    form.reset();
    field("kind").value = form.dataset.kind = kind;
    const isCut = kind === "cut";
    fill(byId("call-title"), isCut ? "Call a cut" : "Set a ceiling");
    fill(byId("cut-label"), isCut ? "Cut below the baseline" : "The most that it may draw");
    const feeds = isCut ? [] : (this.#status?.feeds?.map(({ name }) => name) ?? []);
    // A feed that was picked stays on offer, so that the ceiling can never turn into one on the whole site.
    const options = [...new Set([...feeds, feed])].filter(Boolean).map((name) => new Option(`The feed ${name}`, name));
    field("feed").replaceChildren(new Option("The whole site", ""), ...options);
    [field("feed").value, byId("feed-label").hidden] = [feed, options.length === 0];
    this.#judged.clear();
    this.#listOpen();
    this.#showWhen();
    this.#readAt = Date.now();
    this.#show({ problems: {} });
    dialog.showModal();
  }

  /** Follows a new list of commands. */
  update() {
    if (dialog.open) this.#listOpen();
    if (this.#showing()) this.#forecast();
  }

  /** @param {Status | undefined} status unset while there is no current one */
  setStatus(status) {
    this.#status = status;
    if (!this.#showing() || Date.now() - this.#readAt < staleMs) return;
    this.#showForecast(() => this.#outage() ?? [make("p", "error", "There is no current forecast, since no leader answers.")]);
  }

  #showing() {
    return dialog.open || this.#confirming.checkVisibility();
  }

  /** @param {() => HTMLElement[]} lines */
  #showForecast(lines) {
    for (const place of [byId("preview"), this.#confirming]) fill(place, ...lines());
  }

  #showWhen() {
    const [later, at] = [when.value === "later", field("at")];
    [at.disabled, byId("at-label").hidden] = [!later, !later];
    const hourMs = 3600e3;
    const nextHour = new Date((Math.floor(Date.parse(this.#status?.at ?? new Date().toISOString()) / hourMs) + 1) * hourMs);
    if (later) at.value ||= `${nextHour.toISOString().slice(0, 16).replace("T", " ")} UTC`;
  }

  /** The operator's choice stays in the list even if that command has ended, so that it never turns into another. */
  #listOpen() {
    const unlisted = new Map(replaceable(field("area").value).map((command) => [command.id, command]));
    for (const option of [...replaces.options].slice(1)) if (!unlisted.delete(option.value) && !option.selected) option.remove();
    for (const command of unlisted.values()) replaces.add(new Option(named(command), command.id));
    byId("replaces-label").hidden = replaces.length === 1;
  }

  /** Says why no offer or forecast can be trusted, if that is so. */
  #outage() {
    const causes = this.#status ? this.#status.health.outages : ["there is no current status"];
    return causes.length > 0 ? [make("p", "error", `There is no offer or forecast, since ${causes.join(", and ")}.`)] : undefined;
  }

  /**
   * The command that would hold power under a level if the form's were called now.
   * @param {Preview} preview
   */
  #deeperThan({ baseline_kw, cut_kw }) {
    const others = staying({}, chosen()).filter(({ feed }) => !feed);
    // A new cut shares the latest cut's baseline, which the preview may give as the meter has since corrected it. So those two compare by size.
    const latestCut = others.filter((command) => command.cut_kw).at(-1);
    const isDeeper = (/** @type {Command} */ command) =>
      allowedKW(command) <= baseline_kw - cut_kw || (command === latestCut && (command.cut_kw ?? 0) >= cut_kw);
    return others.sort((a, b) => allowedKW(a) - allowedKW(b)).find(isDeeper);
  }

  /**
   * @param {Preview} preview
   * @param {string} [warning] why a scheduled cut looks out of reach
   */
  #describe(preview, warning) {
    const status = this.#status;
    const outage = this.#outage();
    if (outage || !status) return outage ?? [];
    if (preview.cut_kw === 0) return [make("p", "good", "This holds nothing back yet."), row("Site power", kilowatts(status.power_kw))];
    const ifNow = when.value === "later" ? [make("p", "quiet", "This is the forecast if it were called now.")] : [];
    const [fromKW, toKW] = [
      status.state === "normal" ? preview.baseline_kw : status.power_kw,
      preview.baseline_kw - preview.deliverable_kw,
    ];
    const later = when.value === "later";
    const deeper = this.#deeperThan(preview);
    if (deeper && !preview.reason && !later) {
      return [
        ...(preview.firm ? [] : [verdict(preview)]),
        make("p", "warn", `This cuts nothing more while the ${named(deeper)} is in force, until ${utc(endOf(deeper), status.at)}.`),
        row("Site power", `stays at about ${kilowatts(fromKW)}`),
        row("If this one outlasts it", kilowatts(toKW)),
      ];
    }
    if (later && !preview.reason) {
      const begins = preview.lead_s === null ? "no notice is enough" : `about ${figure(preview.lead_s)} s before its start`;
      return [
        warning ? make("p", "error", sentence(warning)) : make("p", "good", "With this notice, it looks within reach."),
        ...(deeper ? [make("p", "quiet", `Until ${utc(endOf(deeper), status.at)} the ${named(deeper)} is deeper.`)] : []),
        row("Power begins to fall", begins),
        make("p", "quiet", "This is the forecast for present traffic."),
      ];
    }
    const reach = preview.reach_s === null ? "not reached" : `about ${figure(preview.reach_s, 1)} s`;
    // A site that is as low as it can go has a forecast a little over or under its present power, by chance.
    const atFloor = preview.baseline_kw - preview.cut_kw < fromKW && toKW >= fromKW;
    return [
      verdict(preview),
      row("Site power", atFloor ? `can fall no further than about ${kilowatts(toKW)}` : `${kilowatts(fromKW)} → ${kilowatts(toKW)}`),
      row("Time to 90%", reach),
      row("Cut after 30 s", kilowatts(preview.deliverable_kw)),
      row("Flexible work moved", percent(preview.flex_share)),
      ...ifNow,
    ];
  }

  /**
   * A feed has no forecast, so this sets the ceiling beside its present figures.
   * @param {number | undefined} limitKW
   * @param {string} [warning]
   */
  #describeFeed(limitKW, warning) {
    const feed = this.#status?.feeds?.find(({ name }) => name === field("feed").value);
    if (!feed) return this.#outage() ?? [];
    const lines = [
      row(feed.estimated ? "Its power, estimated" : "Its power", kilowatts(feed.power_kw)),
      row("With no work", kilowatts(feed.idle_kw)),
    ];
    for (const limit of this.#status?.limits ?? []) if (limit.feed === feed.name) lines.push(row(limit.name, kilowatts(limit.limit_kw)));
    if (warning) return [make("p", "error", sentence(warning)), ...lines];
    const falls = limitKW !== undefined && limitKW < feed.power_kw;
    return falls ? [make("p", "warn", `It must fall by ${kilowatts(feed.power_kw - limitKW)}, as its answers end.`), ...lines] : lines;
  }

  /** @param {Pick<Draft, "problems" | "preview" | "parts" | "warning" | "held" | "limit_kw">} draft */
  #show({ problems, preview, parts, warning, held, limit_kw }) {
    for (const id of fields) {
      const problem = this.#judged.has(id) && problems[id];
      field(id).ariaInvalid = String(Boolean(problem));
      fill(byId(`${id}-problem`), problem ? sentence(problem) : "");
    }
    if (parts) return this.#showForecast(() => division(parts, warning, held));
    if (field("feed").value) return this.#showForecast(() => this.#describeFeed(limit_kw, warning));
    const { available_kw = 0, power_kw = 0 } = this.#status ?? {};
    const draws = field("kind").value === "ceiling" ? ` The site draws ${kilowatts(power_kw)}.` : "";
    const hint = `Enter a ${field("kind").value} to see its forecast.${draws} ${kilowatts(available_kw)} is on offer.`;
    this.#showForecast(() => (preview ? this.#describe(preview, warning) : (this.#outage() ?? [make("p", "quiet", hint)])));
  }

  /** Returns nothing if the form has changed or closed meanwhile, or if there is no answer. */
  async #read() {
    const query = typed();
    const draft = await getDraft(query).catch(problemOf);
    if (query !== typed() || !this.#showing()) return undefined;
    if (draft instanceof Error) return this.#showForecast(() => [make("p", "error", `The form cannot be checked: ${draft.message}.`)]);
    noteListing(draft);
    this.#readAt = Date.now();
    this.#show(draft);
    return draft;
  }

  async #forecast() {
    if (this.#asking) return;
    this.#asking = true;
    await this.#read();
    this.#asking = false;
  }

  async #review() {
    this.#judged = new Set(fields);
    const draft = await this.#read();
    if (!draft || !dialog.open) return;
    const { request, preview, parts, problems, situation } = draft;
    if (!request || !(preview || parts || request.feed)) return field(fields.find((id) => problems[id]) ?? "cut").focus();
    dialog.close();
    const what = `${asked(request)} for ${span(request.for_s)}`;
    confirm({
      title: `${request.start_at ? "Schedule" : "Start"} a ${what}?`,
      verb: `${request.start_at ? "Schedule" : "Start"} the ${field("kind").value}`,
      subject: `The ${what} (${request.id})`,
      body: [...this.#consequences(request, parts), this.#confirming],
      reviewed: { situation, before: request.start_at },
      act: () => send(request, situation),
      goBack: () => dialog.showModal(),
    });
  }

  /**
   * @param {CutRequest} request
   * @param {Part[] | undefined} parts its division, if it is for an area
   */
  #consequences({ area, start_at, replaces, note }, parts) {
    const inMinutes = Math.round((Date.parse(start_at ?? "") - Date.parse(this.#status?.at ?? new Date().toISOString())) / 60e3);
    const wait = inMinutes > 0 ? `about ${span(60 * inMinutes)}` : "under a minute";
    const lines = [make("p", "", start_at ? `It starts at ${utc(start_at)}, in ${wait}.` : "It starts at once.")];
    const ended = chosen();
    if (ended && pending(ended)) {
      const certain = unreachable(ended).length === 0 ? " and will not run" : "";
      lines.push(make("p", "warn", `It cancels the ${named(ended)}, which was due at ${utc(ended.start)}${certain}.`));
    } else if (replaces) {
      const until = start_at ? " That one stays in force until this one starts." : "";
      lines.push(make("p", "warn", `It replaces the ${ended ? named(ended) : replaces}, even if it is weaker or shorter.${until}`));
    }
    if (ended) lines.push(...goesOnElsewhere(ended));
    const others = staying({ area, parts }, ended).filter(onSameFeed);
    const rule = field("kind").value === "cut" ? "Cuts do not add up: the deepest binds." : "The one that allows the least power binds.";
    if (others.length > 0) lines.push(make("p", "", `${leaves(others)} ${rule}`));
    return note ? [...lines, make("p", "note", note)] : lines;
  }
}

/**
 * @param {CutRequest} request
 * @param {string} situation
 */
async function send(request, situation) {
  const recorded = await curtail(request, situation);
  const replaced = request.replaces && (await getCommand(request.replaces).catch(() => undefined));
  return { lead: "recorded: ", commands: replaced ? [recorded, replaced] : [recorded] };
}
