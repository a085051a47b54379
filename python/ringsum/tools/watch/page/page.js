// Draws page.json. Names come from workers, so they only ever go into the page as text.

const REFRESH_MS = 1000;
const [LEFT, RIGHT, TOP, BOTTOM, HEIGHT] = [34, 280, 5, 66, 80];

function element(tag, attributes, ...children) {
  const made = ["svg", "path", "text"].includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [key, value] of Object.entries(attributes)) made.setAttribute(key, value);
  made.append(...children);
  return made;
}

function round(value) {
  if (Number.isInteger(value)) return String(value);
  return value < 1e-6 ? value.toExponential(1) : String(Number(value.toPrecision(3)));
}

const clock = (seconds) => new Date(seconds * 1000).toLocaleTimeString([], { hour12: false });

function finding({ cause, text, fix }) {
  return element(
    "div",
    { class: "finding", "data-cause": cause },
    element("span", { class: "cause" }, cause),
    element("strong", {}, text),
    element("small", {}, fix),
  );
}

function plot({ field, label, unit, meaning, now }, points) {
  const known = points.filter((point) => point[field] !== null);
  const [start, end] = [points[0].time, points.at(-1).time];
  const top = Math.max(...known.map((point) => point[field]), 0) || 1;
  const x = (time) => LEFT + ((RIGHT - LEFT) * (time - start)) / (end - start || 1);
  const y = (value) => BOTTOM - ((BOTTOM - TOP) * value) / top;
  // A value holds for the time before it was seen, which is when its steps were made.
  const curve = known.map(({ time, [field]: value }, index) =>
    index ? `V${y(value)}H${x(time)}` : `M${x(time)},${y(value)}`,
  );
  const text = (x, y, anchor, words) => element("text", { x, y, "text-anchor": anchor }, words);
  const current = element("output", {}, now === null ? "" : round(now) + unit);
  return element(
    "figure",
    { title: meaning, "data-field": field },
    element("figcaption", {}, label, current),
    element(
      "svg",
      { viewBox: `0 0 ${RIGHT} ${HEIGHT}`, role: "img", "aria-label": meaning },
      element("path", { class: "axis", d: `M${LEFT},${TOP}V${BOTTOM}H${RIGHT}` }),
      element("path", { class: "curve", d: curve.join("") }),
      text(LEFT - 4, TOP + 4, "end", round(top)),
      text(LEFT - 4, BOTTOM, "end", "0"),
      text(LEFT, HEIGHT - 2, "start", clock(start)),
      text(RIGHT, HEIGHT - 2, "end", clock(end)),
    ),
  );
}

function worker([name, cause]) {
  return cause === null
    ? element("span", { class: "worker", title: name })
    : element("span", { class: "worker", title: `${name}: ${cause}`, "data-cause": cause }, name);
}

function rack([name, workers]) {
  const cells = element("div", {}, ...workers.map(worker));
  return element("div", { class: "rack" }, element("span", {}, name || "ring"), cells);
}

// A part that has not changed is left alone, so that a tooltip or a selection in it stays.
const shown = new Map();
function show(id, items, draw) {
  const key = JSON.stringify(items);
  if (shown.get(id) !== key) document.getElementById(id).replaceChildren(...draw(items));
  shown.set(id, key);
}

function showState(state, summary) {
  const badge = document.getElementById("state");
  badge.textContent = badge.dataset.state = state;
  document.getElementById("summary").textContent = summary;
}

async function refresh() {
  try {
    const response = await fetch("page.json", { signal: AbortSignal.timeout(5 * REFRESH_MS) });
    const { job, state, summary, findings, plots, points, racks } = await response.json();
    document.title = `${job}: ${findings[0]?.text ?? state}`;
    document.getElementById("job").textContent = job;
    showState(state, summary);
    show("findings", findings, (all) => all.map(finding));
    show("plots", points, (all) => (all.length ? plots.map((each) => plot(each, all)) : []));
    show("racks", racks, (all) => all.map(rack));
  } catch (error) {
    showState("out of date", `ringsum status does not answer: ${error.message}`);
  }
  setTimeout(refresh, REFRESH_MS);
}

refresh();
