// The last step before anything is sent, and the account of what came of it.

import { problemOf } from "./api.js";
import { byId, control, fill } from "./dom.js";
import { asked, fate, sentence } from "./format.js";

const dialog = control("confirm-dialog", HTMLDialogElement);
const [go, back, cancel] = [control("confirm", HTMLButtonElement), byId("confirm-back"), byId("confirm-cancel")];
const receipt = byId("receipt");
// The dialog can open under the finger, and the second tap of a double tap comes within half a second.
const readMs = 800;
let sending = false;
let arming = 0;
/** @type {Command | undefined} the command whose state the receipt tells, as it was then */
let told;
/** @type {Reviewed | undefined} unset once the button has been pressed, since a change itself alters the situation */
let unsent;

/**
 * What the operator was shown. The leader refuses a change once that is no longer so.
 * @typedef {object} Reviewed
 * @property {string} situation
 * @property {string | undefined} [before] a start that has yet to come
 */

/**
 * @typedef {object} Step
 * @property {string} title
 * @property {string} verb
 * @property {string} subject names the act in a message that outlives the dialog
 * @property {string} [leave] the label of the button that sends nothing
 * @property {HTMLElement[]} body
 * @property {Reviewed} reviewed
 * @property {() => Promise<{done: boolean, text: string, command?: Command, unconfirmed?: boolean}>} act must be safe to repeat
 * @property {() => void} [goBack]
 */

/**
 * Says what came of an act, until the next one or a click on Dismiss.
 * @param {string} tone
 * @param {string} text
 */
export function tell(tone, text) {
  told = undefined;
  [receipt.className, receipt.hidden] = [`notice ${tone}`, false];
  fill(byId("receipt-text"), text);
}

/**
 * Keeps the receipt true as its command starts and ends.
 * @param {Command[]} commands
 */
export function followReceipt(commands) {
  const now = commands.find(({ id, origin }) => id === told?.id && !origin);
  if (!now || !told || fate(now) + undelivered(now) === fate(told) + undelivered(told)) return;
  told = now;
  receipt.className = `notice ${undelivered(now) ? "warn" : "good"}`;
  fill(byId("receipt-text"), sentence(`the ${asked(now)} (${now.id}) ${fate(now)}${undelivered(now)}`));
}

/**
 * A sentence to append about the sites that lack their parts of an open call, or nothing.
 * @param {Command} command
 */
export function undelivered({ parts = [], outcome }) {
  const lacking = parts.filter(({ durable }) => !durable).map(({ site }) => site);
  const open = outcome === "active" || outcome === "scheduled";
  return open && lacking.length > 0 ? `. It is not yet durable at ${lacking.join(" or ")}: see Sites` : "";
}

/**
 * Withdraws an open confirmation while the leader would refuse it.
 * @param {string} situation
 * @param {string} now by the leader's clock
 */
export function followSituation(situation, now) {
  if (!unsent || !dialog.open) return;
  let why = situation === unsent.situation ? "" : "a command has been given, has started or has ended since it was shown";
  if (unsent.before && Date.parse(now) >= Date.parse(unsent.before)) why = "its start has passed";
  progress("error", why && `This is out of date: ${why}. Review it again.`);
  if (why && document.activeElement === go) cancel.focus();
  go.hidden = why !== "";
}

/** For a sign-out, after which the next person must not read it as theirs. */
export function dropReceipt() {
  [told, receipt.hidden] = [undefined, true];
  fill(byId("receipt-text"), "");
}

/** @param {boolean} value */
function setSending(value) {
  sending = value;
  // A disabled button would drop the focus.
  for (const button of [go, back, cancel]) button.ariaDisabled = String(value);
  dialog.setAttribute("closedby", value ? "none" : "closerequest");
}

/**
 * @param {string} tone
 * @param {string} text
 */
function progress(tone, text) {
  byId("confirm-error").className = tone;
  fill(byId("confirm-error"), text);
}

/** Nothing can be confirmed until the dialog has been open, and untouched, for long enough to be seen. */
function armLater() {
  clearTimeout(arming);
  go.disabled = true;
  arming = setTimeout(() => {
    go.disabled = false;
  }, readMs);
}

/** @param {Step} step */
export function confirm({ title, verb, subject, leave = "Cancel", body, reviewed, act, goBack }) {
  if (sending) return dialog.showModal();
  unsent = reviewed;
  fill(byId("confirm-title"), title);
  byId("confirm-body").replaceChildren(...body);
  progress("", "");
  [go.textContent, go.hidden, back.hidden, cancel.textContent] = [verb, false, !goBack, leave];
  back.onclick = () => {
    if (sending) return;
    dialog.close();
    goBack?.();
  };
  let uncertain = false;
  /** @type {(tone: string, text: string) => void} */
  const say = (tone, text) => {
    progress(tone, text);
    tell(tone, `${subject}: ${text}`);
  };
  go.onclick = async () => {
    if (sending) return;
    setSending(true);
    unsent = undefined;
    // From here on, leaving undoes nothing, and the button must not suggest that it does.
    cancel.textContent = "Close";
    say("warn", "Sent, and waiting for the controllers. It can no longer be called back.");
    const result = await act().catch(problemOf);
    setSending(false);
    if (result instanceof Error) {
      uncertain = !result.verdict && (uncertain || result.outcome === "unknown");
      const again = result.final ? "" : " Trying again is safe.";
      const advice = uncertain ? `It may have been recorded: see Commands.${again}` : "Nothing was recorded.";
      say("error", `${advice} The cause: ${result.message}.`);
      // An edited command would get a new id, and could run beside this one.
      [go.textContent, go.hidden, back.hidden] = ["Try again", result.final, uncertain || !goBack];
    } else {
      progress("error", sentence(result.text));
      const tone = result.unconfirmed ? "warn" : "good";
      tell(result.done ? tone : "error", sentence(result.text));
      told = result.command;
      [go.hidden, back.hidden] = [true, true];
      if (result.done) dialog.close();
    }
    if (!dialog.open) receipt.focus();
    else if (go.hidden) cancel.focus();
  };
  armLater();
  dialog.showModal();
  cancel.focus();
}

dialog.addEventListener("pointerdown", () => go.disabled && armLater());
cancel.onclick = () => sending || dialog.close();
dialog.addEventListener("cancel", (event) => sending && event.preventDefault());
byId("receipt-dismiss").onclick = () => {
  receipt.hidden = true;
  byId("call").focus();
};
