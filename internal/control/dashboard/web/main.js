// Signing in, and the loops that keep the page current.

import { getFleet, getLive, getRoster, getSession, getStatus, getToken, problemOf, serving, setToken } from "./api.js";
import { CallForm } from "./call.js";
import { Chart } from "./chart.js";
import { CommandList, confirmEnd } from "./commands.js";
import { dropReceipt, followReceipt, followSituation } from "./confirm.js";
import { byId, control, fill, markStale } from "./dom.js";
import { noteListing, noteSilent, secondsLeft } from "./effects.js";
import { FeedList } from "./feeds.js";
import { age, sentence } from "./format.js";
import { showHealth, showNoStatus } from "./health.js";
import { showMachines } from "./machines.js";
import { FleetMap } from "./map.js";
import { showStatus } from "./panels.js";
import { SiteList, silentSites } from "./sites.js";

const pollMs = 400;
// An election takes about a second, and a page that waits for one is not yet out of date.
const staleS = 2;

const chart = new Chart();
const map = new FleetMap();
const commands = new CommandList();
const sites = new SiteList();
const feeds = new FeedList();
const form = new CallForm();
let signedIn = new AbortController();

/**
 * The last reply to a question that is asked again and again.
 * @template T
 */
class Polled {
  /** @type {T | undefined} */
  value;
  /** Why the last try failed, if it did. */
  cause = "";
  #heardAt = Date.now();

  /** By the wall clock, which unlike the page's own goes on while a phone sleeps. */
  get ageS() {
    return Math.abs(Date.now() - this.#heardAt) / 1000;
  }

  /** Empty while the value is current. */
  get staleness() {
    if (this.ageS <= staleS) return "";
    return this.value ? `${age(this.ageS)} old` : "not known";
  }

  /**
   * @param {AbortSignal} signal
   * @param {() => Promise<T>} ask
   * @param {(value: T) => void} show
   */
  async run(signal, ask, show) {
    while (!signal.aborted) {
      const pause = new Promise((resolve) => setTimeout(resolve, pollMs));
      try {
        const value = await ask();
        if (signal.aborted) return;
        [this.value, this.cause, this.#heardAt] = [value, "", Date.now()];
        show(value);
      } catch (failure) {
        const problem = problemOf(failure);
        if (problem.unauthorized && !signal.aborted) askForToken(problem.message);
        this.cause = problem.message;
      }
      await pause;
    }
  }
}

/**
 * Greys each card whose own sources are silent, and no other.
 * @param {Polled<Status>} status
 * @param {Polled<Live>} live
 */
function markSources(status, live) {
  const health = status.value?.health;
  const gates = status.staleness || (health?.live_gates === 0 ? `${age(health.report_age_s)} old` : "");
  const routers = status.staleness || (health?.live_routers === 0 ? "no router reports" : "");
  // A meter that is believed keeps the power figures true without the gates.
  const power = status.value?.estimated ? gates : status.staleness;
  const leader = !live.value && status.value?.leaderless ? "no leader" : live.staleness;
  const sources = { routers, power, leader, fleet: gates || routers, status: status.staleness, chart: leader || power };
  for (const [source, why] of Object.entries(sources)) markStale(source, why);
}

/**
 * Status is polled apart from the rest, because only it can be had without a leader.
 * @param {Session} session
 * @param {AbortSignal} signal
 */
function watch(session, signal) {
  fill(byId("who"), session.can_command ? session.name : `${session.name} (view only)`);
  [byId("sign-in").hidden, byId("room").hidden] = [true, false];
  byId("call").hidden = byId("ceiling").hidden = !session.can_command;
  const status = /** @type {Polled<Status>} */ (new Polled());
  const live = /** @type {Polled<Live & {askedAt: number}>} */ (new Polled());
  const fleet = /** @type {Polled<Fleet | undefined>} */ (new Polled());

  const showFreshness = () => {
    const current = status.ageS <= staleS ? status.value : undefined;
    if (current) showHealth(current, live.staleness ? [] : (live.value?.calls ?? []), silentSites(fleet.value?.sites ?? []));
    else if (status.ageS > staleS) showNoStatus(status.cause, status.value && status.ageS);
    form.setStatus(current);
    markSources(status, live);
    markStale("sites", fleet.staleness);
    const link = control("via", HTMLAnchorElement);
    fill(link, serving()?.name ?? "");
    link.href = serving()?.url ?? "";
  };
  const ticker = setInterval(showFreshness, pollMs / 2);
  signal.onabort = () => clearInterval(ticker);

  status.run(signal, getStatus, (value) => {
    showStatus(value);
    showMachines(value);
    feeds.update(value, session.can_command ? (feed) => form.open("ceiling", feed) : undefined);
    showFreshness();
    if (!live.value) commands.updateFromStatus(session, value);
  });
  const askFleet = async () => (status.value?.peers?.length || !byId("sites").hidden ? getFleet() : undefined);
  fleet.run(signal, askFleet, (value) => {
    if (!value) return;
    noteSilent(silentSites(value.sites));
    /** @param {Command} command */
    const end = (command) => {
      if (live.value) confirmEnd(command, live.value, value.at);
    };
    sites.update(value, session.can_command ? end : undefined);
  });
  const askLive = async () => {
    const askedAt = performance.now();
    const [value] = await Promise.all([getLive(commands.pastShown), chart.renew()]);
    if (value.roster !== map.tag) map.setRoster(await getRoster());
    return { ...value, askedAt };
  };
  live.run(signal, askLive, (value) => {
    if (!status.value) return;
    noteListing(value);
    commands.update(session, status.value, value);
    form.update();
    followSituation(value.situation, status.value.at);
    followReceipt([...(value.ended_calls ?? []), ...(value.calls ?? []), ...value.open, ...value.past], value.askedAt);
    chart.draw(status.value, secondsLeft(status.value.command, status.value.at));
    if (value.roster === map.tag) map.draw(status.value, value);
  });
}

/** @param {string} why */
function askForToken(why) {
  signedIn.abort();
  setToken("");
  dropReceipt();
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  [byId("sign-in").hidden, byId("room").hidden] = [false, true];
  fill(byId("sign-in-error"), why && sentence(why));
  document.title = "Ebbgate";
  byId("token").focus();
}

/** @param {string} token */
async function signIn(token) {
  const odd = token.match(/[^ -~]/u)?.[0].codePointAt(0);
  if (odd !== undefined) {
    const code = odd.toString(16).toUpperCase().padStart(4, "0");
    askForToken(`the token has a character that no token has (U+${code}): copy it again`);
    return;
  }
  signedIn.abort();
  signedIn = new AbortController();
  const { signal } = signedIn;
  setToken(token);
  // A wall screen must get in by itself once a controller is back.
  while (!signal.aborted) {
    const session = await getSession().catch(problemOf);
    if (signal.aborted) return;
    if (!(session instanceof Error)) return watch(session, signal);
    if (session.unauthorized) return askForToken(session.message);
    [byId("sign-in").hidden, byId("room").hidden] = [false, true];
    fill(byId("sign-in-error"), `Still trying: ${session.message}.`);
    await new Promise((resolve) => setTimeout(resolve, 1000));
  }
}

/** A link may carry a token after its #, a part that browsers never send. It leaves the address bar at once. */
function takeLinkedToken() {
  const token = new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B")).get("token")?.trim();
  if (token) history.replaceState(null, "", location.pathname);
  return token;
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  const token = control("token", HTMLInputElement).value.trim();
  control("sign-in", HTMLFormElement).reset();
  signIn(token);
};
byId("sign-out").onclick = () => askForToken("");
addEventListener("hashchange", () => {
  const token = takeLinkedToken();
  if (!token) return;
  askForToken("");
  signIn(token);
});

const token = takeLinkedToken() || getToken();
if (token) signIn(token);
else askForToken("");
