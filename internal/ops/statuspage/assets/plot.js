import { svg } from './dom.js';

const margin = { left: 52, right: 14, top: 8, bottom: 20 };
const gapMs = 20_000; // no line is drawn across a time when nobody watched

// niceStep is the least of 1, 2, 5, 10, 20… that is at least n.
function niceStep(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return [1, 2, 5, 10].map((m) => m * power).find((step) => step >= n);
}

// plot draws one line for each of series, which maps a class name to a sample's value or to undefined.
export function plot(element, samples, nowMs, series, whenEmpty) {
  const { width, height } = element.getBoundingClientRect();
  const spanS = [60, 120, 300].find((s) => nowMs - (samples[0]?.at_ms ?? nowMs) <= s * 1000) ?? 300;
  const shown = samples.filter((s) => nowMs - s.at_ms <= spanS * 1000);
  const values = shown.flatMap((s) => Object.values(series).map((value) => value(s))).filter((v) => v !== undefined);
  const step = niceStep(Math.max(4, ...values) / 4);
  const top = step * Math.ceil((Math.max(4, ...values) * 1.02) / step);
  const x = (ms) => width - margin.right - ((nowMs - ms) / 1000 / spanS) * (width - margin.left - margin.right);
  const y = (value) => height - margin.bottom - (value / top) * (height - margin.top - margin.bottom);

  const parts = [];
  for (let value = 0; value <= top; value += step) {
    parts.push(
      svg('line', { x1: margin.left, x2: width - margin.right, y1: y(value), y2: y(value) }),
      svg('text', { x: margin.left - 6, y: y(value) + 4, 'text-anchor': 'end' }, value.toLocaleString('en-US')),
    );
  }
  for (let ago = 0; ago <= spanS; ago += spanS / 4) {
    parts.push(svg('text', { x: x(nowMs - ago * 1000), y: height - 4, 'text-anchor': 'middle' }, ago ? `−${ago} s` : 'now'));
  }
  for (const [name, value] of Object.entries(series)) {
    const steps = shown.map((s, i) => {
      if (value(s) === undefined) return '';
      const joined = i > 0 && value(shown[i - 1]) !== undefined && s.at_ms - shown[i - 1].at_ms <= gapMs;
      return `${joined ? 'L' : 'M'}${x(s.at_ms).toFixed(1)} ${y(value(s)).toFixed(1)}h0`;
    });
    parts.push(svg('path', { class: name, d: steps.join('') }));
  }
  if (!values.length) parts.push(svg('text', { x: width / 2, y: height / 2 - 14, 'text-anchor': 'middle' }, whenEmpty));
  element.replaceChildren(...parts);
}
