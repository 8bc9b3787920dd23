// A table that sorts by any column, in both directions.

import { createElement, updateChildren } from "./dom.js";

const collator = new Intl.Collator("en", { numeric: true });

export class SortableTable {
  #columns;
  #headers;
  #body = createElement("tbody", "");
  #rows = [];
  #sortIndex = 0;
  #direction;

  // Each column is [title, getValue(row), formatValue(value, row), class name]. A missing value sorts last.
  constructor(element, columns, direction = 1) {
    [this.#columns, this.#direction] = [columns, direction];
    this.#headers = columns.map(([title, , , className = ""], index) => {
      const button = Object.assign(createElement("button", "", title), { onclick: () => this.#sortRows(index) });
      return createElement("th", className, button);
    });
    element.append(createElement("thead", "", createElement("tr", "", ...this.#headers)), this.#body);
  }

  setRows(rows) {
    this.#rows = rows;
    this.#body.parentElement.hidden = !rows.length;
    this.#headers.forEach((header, index) => {
      header.ariaSort = index !== this.#sortIndex ? null : this.#direction > 0 ? "ascending" : "descending";
    });
    const getValue = this.#columns[this.#sortIndex][1];
    const sorted = rows.toSorted((first, second) => this.#compareValues(getValue(first) ?? null, getValue(second) ?? null));
    updateChildren(this.#body, sorted.map((row) => this.#createRow(row)));
  }

  #sortRows(index) {
    [this.#direction, this.#sortIndex] = [index === this.#sortIndex ? -this.#direction : 1, index];
    this.setRows(this.#rows);
  }

  #compareValues(first, second) {
    if (first === null || second === null) return (first === null) - (second === null);
    return this.#direction * (typeof first === "string" ? collator.compare(first, second) : first - second);
  }

  #createRow(row) {
    const cells = this.#columns.map(([, getValue, formatValue, className = ""]) => {
      const value = getValue(row) ?? null;
      return createElement("td", className, value === null ? (row.placeholder ?? "–") : formatValue(value, row));
    });
    return createElement("tr", "", ...cells);
  }
}
