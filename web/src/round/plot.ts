// Supply curves as SVG. Coordinates are floating point; every printed price comes from Rust.

import { createElement } from "../ui/dom";
import { formatCount, formatPrice } from "../ui/format";

export interface Curve {
  /** The number of carriers or units that say yes at each step. */
  supply: Uint32Array;
  demand: number;
  noun: "carrier" | "unit";
  clearingStep: number | undefined;
  getPrice: (step: number) => string;
}

interface Box {
  left: number;
  right: number;
  top: number;
  bottom: number;
}

function createSvgElement<Tag extends keyof SVGElementTagNameMap>(
  tag: Tag,
  attributes: Record<string, string | number>,
  ...children: (Node | string)[]
): SVGElementTagNameMap[Tag] {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** Returns the scales of `curve` in `box`, and its area, line, demand and clearing point. */
function drawCurve(
  { supply, demand, clearingStep }: Curve,
  box: Box,
  maxCount: number,
  pointRadius: number,
) {
  const getX = (step: number) =>
    box.left + ((box.right - box.left) * step) / Math.max(1, supply.length - 1);
  const getY = (count: number) => box.bottom - ((box.bottom - box.top) * count) / maxCount;
  let path = `M${box.left} ${box.bottom}`;
  supply.forEach((count, step) => {
    if (count !== supply[step - 1]) path += `H${getX(step).toFixed(1)}V${getY(count).toFixed(1)}`;
  });
  path += `H${box.right}`;
  const shapes: SVGElement[] = [
    createSvgElement("path", { class: "area", d: `${path}V${box.bottom}Z` }),
    createSvgElement("path", { class: "demand", d: `M${box.left} ${getY(demand)}H${box.right}` }),
    createSvgElement("path", { class: "supply", d: path }),
  ];
  if (clearingStep !== undefined) {
    shapes.push(
      createSvgElement("circle", {
        class: "clearing",
        cx: getX(clearingStep),
        cy: getY(demand),
        r: pointRadius,
      }),
    );
  }
  return { getX, getY, shapes };
}

function getMaxCount({ supply, demand }: Curve): number {
  return Math.max(supply.at(-1) ?? 0, demand);
}

export function createSparkline(curve: Curve): SVGElement {
  const { shapes } = drawCurve(
    curve,
    { left: 3, right: 125, top: 4, bottom: 32 },
    getMaxCount(curve),
    3,
  );
  return createSvgElement(
    "svg",
    { class: "plot", width: 128, viewBox: "0 0 128 36", "aria-hidden": "true" },
    ...shapes,
  );
}

/** Returns the lowest of 1, 2, 5, 10, 20, … that is at least `minimum`. */
function chooseTickInterval(minimum: number): number {
  const magnitude = 10 ** Math.max(0, Math.floor(Math.log10(minimum)));
  return magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minimum) ?? 10);
}

/** Returns a plot with axes, `width` pixels wide, that reads out the step under the pointer or slider. */
export function createPlot(curve: Curve, width: number): HTMLElement {
  const height = width < 480 ? 240 : 300;
  const box = { left: 48, right: width - 8, top: 26, bottom: height - 26 };
  const interval = chooseTickInterval(getMaxCount(curve) / 5);
  const maxCount = Math.ceil(getMaxCount(curve) / interval) * interval;
  const { getX, getY, shapes } = drawCurve(curve, box, maxCount, 5);
  const lastStep = curve.supply.length - 1;
  const createLabel = (x: number, y: number, anchor: string, text: string) =>
    createSvgElement("text", { x, y, "text-anchor": anchor }, text);

  const axes: SVGElement[] = [
    createLabel(
      0,
      12,
      "start",
      curve.noun === "unit"
        ? "Units offered at each price"
        : "Carriers that would haul at each price",
    ),
  ];
  for (let count = 0; count <= maxCount; count += interval) {
    axes.push(
      createSvgElement("path", { class: "grid", d: `M${box.left} ${getY(count)}H${box.right}` }),
    );
    axes.push(createLabel(box.left - 8, getY(count) + 4, "end", formatCount(count)));
  }
  for (const fraction of width < 480 ? [0, 0.5, 1] : [0, 0.25, 0.5, 0.75, 1]) {
    const step = Math.round(fraction * lastStep);
    const anchor = fraction === 0 ? "start" : fraction === 1 ? "end" : "middle";
    axes.push(createLabel(getX(step), height - 6, anchor, formatPrice(curve.getPrice(step))));
  }
  const demandLabel = createLabel(
    box.left + 6,
    getY(curve.demand) - 6,
    "start",
    `Demand ${formatCount(curve.demand)}`,
  );
  const cursor = createSvgElement("path", { class: "cursor" });
  const svg = createSvgElement(
    "svg",
    { class: "plot", viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Supply curve" },
    ...axes,
    cursor,
    ...shapes,
    demandLabel,
  );

  const readout = createElement("figcaption");
  const slider = createElement("input", {
    type: "range",
    min: "0",
    max: String(lastStep),
    ariaLabel: "Price step",
  });
  const showStep = (step: number) => {
    slider.value = String(step);
    cursor.setAttribute("d", `M${getX(step)} ${box.top}V${box.bottom}`);
    slider.ariaValueText =
      readout.textContent = `At ${formatPrice(curve.getPrice(step))}, ${formatCount(curve.supply[step] ?? 0, curve.noun)} would haul.`;
  };
  slider.oninput = () => showStep(slider.valueAsNumber);
  svg.onpointerdown = svg.onpointermove = (event) => {
    const bounds = svg.getBoundingClientRect();
    const x = ((event.clientX - bounds.left) * width) / bounds.width;
    showStep(
      Math.max(
        0,
        Math.min(lastStep, Math.round((lastStep * (x - box.left)) / (box.right - box.left))),
      ),
    );
  };
  showStep(curve.clearingStep ?? lastStep);
  return createElement("figure", {}, svg, slider, readout);
}
