// Building the page. Everything goes in as text, never as markup, so a name or a note cannot become code.

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 */
export function control(id, type) {
  const found = document.getElementById(id);
  if (!(found instanceof type)) throw new Error(`the page has no ${type.name} #${id}`);
  return found;
}

/** @param {string} id */
export const byId = (id) => control(id, HTMLElement);

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function make(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Leaves an element alone if it would not change, so that a selection survives and a screen reader does not repeat it.
 * @param {HTMLElement} element
 * @param {...(Node | string)} children
 */
export function fill(element, ...children) {
  const next = element.cloneNode(false);
  if (next instanceof HTMLElement) next.append(...children);
  // A list that the reader has opened stays open.
  if (next instanceof HTMLElement && element.querySelector("details[open]")) {
    for (const details of next.querySelectorAll("details")) details.open = true;
  }
  if (!next.isEqualNode(element)) element.replaceChildren(...next.childNodes);
}

/**
 * Gives a list these children, and keeps the focus on any that stay.
 * @param {HTMLElement} list
 * @param {HTMLElement[]} children
 */
export function arrange(list, children) {
  if (children.length === list.children.length && children.every((child, i) => child === list.children[i])) return;
  const focused = document.activeElement;
  list.replaceChildren(...children);
  if (focused instanceof HTMLElement && focused !== document.activeElement) focused.focus({ preventScroll: true });
}

/**
 * @param {string[]} heads
 * @param {HTMLElement[][]} rows
 */
export const table = (heads, rows) =>
  make("table", "", make("tr", "", ...heads.map((head) => make("th", "", head))), ...rows.map((cells) => make("tr", "", ...cells)));

/** @type {(text: string, tone?: string) => HTMLElement} */
export const cell = (text, tone = "") => make("td", tone, text);

/**
 * Greys the cards whose figures come from a source, and says why.
 * @param {string} source a card's data-from
 * @param {string} why empty if they are live
 */
export function markStale(source, why) {
  for (const card of document.querySelectorAll(`[data-from="${source}"]`)) {
    card.classList.toggle("stale", why !== "");
    const label = card.querySelector(".age");
    if (label instanceof HTMLElement) fill(label, why);
  }
}

/** The size of text, in pixels. It grows with the screen. */
export const remPx = () => Number.parseFloat(getComputedStyle(document.documentElement).fontSize);

/**
 * @param {string} label
 * @param {string} value
 * @param {string} [tone]
 */
export const row = (label, value, tone = "") => make("div", "row", make("span", "", label), make("span", tone, value));

/**
 * @param {Element | null} element
 * @param {number} share
 */
export function setWidth(element, share) {
  if (element instanceof HTMLElement) element.style.width = `${100 * Math.min(Math.max(share || 0, 0), 1)}%`;
}

/**
 * Shows a tooltip that follows the pointer over an element.
 * @param {HTMLElement} element
 * @param {(x: number, y: number) => string} describe gets pixels from the element's corner; "" hides the tip
 */
export function explain(element, describe) {
  const tip = byId("tip");
  element.addEventListener("pointermove", (event) => {
    const box = element.getBoundingClientRect();
    tip.textContent = describe(event.clientX - box.left, event.clientY - box.top);
    tip.hidden = !tip.textContent;
    tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 8)}px`;
    tip.style.top = `${Math.min(event.clientY + 14, innerHeight - tip.offsetHeight - 8)}px`;
  });
  element.addEventListener("pointerleave", () => {
    tip.hidden = true;
  });
}
