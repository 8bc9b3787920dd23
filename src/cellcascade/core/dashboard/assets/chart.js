// Line charts with labelled axes.

import { createElement } from "./dom.js";

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

function createAxis(className, labels) {
  return createElement("div", className, ...labels.map((label) => createElement("span", "", label)));
}

// `series` maps a colour class to one value per element of `xValues`; null leaves a gap. The first is on top.
// The y axis includes `yLimits`.
export function createChart(xValues, series, yLimits, formatX, formatY) {
  const yValues = [...yLimits, ...Object.values(series).flat()].filter((value) => value !== null);
  if (!yValues.length) return createElement("small", "", "No data");
  const [xMin, xMax, yMin, yMax] = [xValues[0], xValues.at(-1), Math.min(...yValues), Math.max(...yValues)];
  const paths = Object.entries(series).reverse().flatMap(([className, values]) => {
    const commands = values.map((value, index) => {
      if (value === null) return "";
      const point = `${(100 * (xValues[index] - xMin)) / (xMax - xMin || 1)},${(100 * (yMax - value)) / (yMax - yMin || 1)}`;
      return (values[index - 1] ?? null) === null ? `M${point}h0` : `L${point}`;
    });
    const lastPoint = commands.findLast(Boolean)?.slice(1) ?? "";
    const marker = createSvgElement("path", { class: `${className} marker`, d: lastPoint && `M${lastPoint}h0` });
    return [createSvgElement("path", { class: className, d: commands.join("") }), marker];
  });
  const plot = createSvgElement("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, ...paths);
  return createElement("div", "chart", createAxis("y-axis", [formatY(yMax), formatY(yMin)]), plot, createAxis("x-axis", [formatX(xMin), formatX(xMax)]));
}
