// Plots the rate offered at the entries against the rate delivered to the victim.
import {renderCard} from './components.js';
import {h} from './dom.js';
import {formatRate, formatTimeOfDay} from './format.js';

const WIDTH = 420;
const HEIGHT = 210;
const PLOT = {left: 76, right: WIDTH - 2, top: 10, bottom: HEIGHT - 24};

/** @param {number} value */
function roundUpAxis(value) {
  const step = 10 ** Math.floor(Math.log10(value));
  return Math.ceil(value / step) * step;
}

/** @typedef {'offered' | 'delivered'} Series */

/**
 * @param {RatePoint[]} points
 * @param {Series} series
 */
function splitAtUnknownRates(points, series) {
  /** @type {RatePoint[][]} */
  const segments = [[]];
  for (const point of points) {
    if (point[`${series}_unknown`]) segments.push([]);
    else segments[segments.length - 1].push(point);
  }
  return segments.filter((segment) => segment.length > 0);
}

/** @param {RatePoint[]} points At least two, oldest first. */
function renderChart(points) {
  const start = points[0].unix_s;
  const duration = Math.max(points[points.length - 1].unix_s - start, 0.001);
  const maxRate = roundUpAxis(points.reduce(
    (max, point) => Math.max(max, point.offered_pps, point.delivered_pps), 10));
  /** @type {(fraction: number) => number} */
  const getX = (fraction) => PLOT.left + fraction * (PLOT.right - PLOT.left);
  /** @type {(fraction: number) => number} */
  const getY = (fraction) => PLOT.bottom - fraction * (PLOT.bottom - PLOT.top);
  /** @type {(series: Series) => Content} */
  const renderSeries = (series) => h(`g.${series}`, {},
    splitAtUnknownRates(points, series).map((segment) => {
      const positions = segment.map((point) => getX((point.unix_s - start) / duration).toFixed(1));
      const line = segment.map((point, index) =>
        `${positions[index]},${getY(point[`${series}_pps`] / maxRate).toFixed(1)}`).join(' ');
      const [left, right] = [positions[0], positions[positions.length - 1]];
      return [
        h('polygon', {points: `${left},${PLOT.bottom} ${line} ${right},${PLOT.bottom}`}),
        h('polyline', {points: line}),
      ];
    }));
  const axes = ['start', 'middle', 'end'].map((anchor, index) => {
    const fraction = index / 2;
    const y = getY(fraction);
    return [
      h('line', {x1: PLOT.left, x2: PLOT.right, y1: y, y2: y}),
      h('text.muted', {x: PLOT.left - 8, y: y + 4, 'text-anchor': 'end'},
        formatRate(fraction * maxRate)),
      h('text.muted', {x: getX(fraction), y: HEIGHT - 6, 'text-anchor': anchor},
        formatTimeOfDay(start + fraction * duration)),
    ];
  });
  return h('div.chart', {}, h('svg', {viewBox: `0 0 ${WIDTH} ${HEIGHT}`}, axes,
    renderSeries('offered'), renderSeries('delivered')));
}

/** @param {RatePoint[]} points */
export function renderRateCard(points) {
  const hasGap = points.some((point) => point.offered_unknown || point.delivered_unknown);
  return renderCard('Rate',
    points.length < 2 ? h('p.empty', {}, 'No measurements.') : renderChart(points),
    h('div.legend', {}, h('span.offered', {}, 'offered'), h('span.delivered', {}, 'delivered'),
      hasGap ? h('small.muted', {}, 'gap: unknown rate') : null));
}
