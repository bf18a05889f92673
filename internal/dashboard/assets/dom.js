// Every string enters the page through createElement or textContent, as text.

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id=${id}`);
  return element;
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {(string | Node)[]} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {"number" | "text"} [kind] A "text" column wraps.
 * @property {(row: Row) => string | Node} render
 */

/**
 * Leaves a table alone while part of it is selected, so that a key can be copied. Its attribute
 * data-outdated-since then has the time of its rows.
 * @template Row
 * @param {string} id
 * @param {Row[]} rows
 * @param {string} emptyText
 * @param {Column<Row>[]} columns
 */
export function renderTable(id, rows, emptyText, columns) {
  const container = getElement(id);
  const selection = getSelection();
  if (selection && !selection.isCollapsed && container.contains(selection.anchorNode)) {
    container.dataset.outdatedSince = container.dataset.time;
    return;
  }
  delete container.dataset.outdatedSince;
  container.dataset.time = getElement("time").textContent ?? "";
  if (rows.length === 0) {
    container.replaceChildren(createElement("p", "muted", emptyText));
    return;
  }
  const titles = columns.map((column) => createElement("th", column.kind ?? "", column.title));
  const renderRow = (/** @type {Row} */ row) =>
    createElement("tr", "", ...columns.map((column) => createElement("td", column.kind ?? "", column.render(row))));
  const head = createElement("thead", "", createElement("tr", "", ...titles));
  container.replaceChildren(createElement("table", "", head, createElement("tbody", "", ...rows.map(renderRow))));
}

/**
 * @param {string} id
 * @param {{label: string, color?: string}[]} entries color names a variable of style.css.
 */
export function renderLegend(id, entries) {
  const items = entries.map(({ label, color }) => {
    if (!color) return createElement("li", "", label);
    const swatch = createElement("span", "swatch");
    swatch.style.background = `var(--${color})`;
    return createElement("li", "", swatch, label);
  });
  getElement(id).replaceChildren(...items);
}
