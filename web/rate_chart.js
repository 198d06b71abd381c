// Plots the rate offered at the entries against the rate delivered to the victim.
import {changeControls, renderCard} from './components.js';
import {h} from './dom.js';
import {formatBitRate, formatRate, formatTimeOfDay} from './format.js';

const WIDTH = 420;
const HEIGHT = 210;
const PLOT = {left: 92, right: WIDTH - 2, top: 10, bottom: HEIGHT - 24};

/** @param {number} value */
function roundUpAxis(value) {
  const step = 10 ** Math.floor(Math.log10(value));
  return Math.ceil(value / step) * step;
}

/** @typedef {'offered' | 'delivered'} Series */
/** @typedef {'pps' | 'bps'} Unit */

/**
 * @param {RatePoint} point
 * @param {Series} series
 * @param {Unit} unit
 */
function getRate(point, series, unit) {
  return point[`${series}_unknown`] ? null : point[`${series}_${unit}`];
}

/**
 * @param {RatePoint[]} points
 * @param {Series} series
 * @param {Unit} unit
 */
function splitAtUnknownRates(points, series, unit) {
  /** @type {RatePoint[][]} */
  const segments = [[]];
  for (const point of points) {
    if (getRate(point, series, unit) === null) segments.push([]);
    else segments[segments.length - 1].push(point);
  }
  return segments.filter((segment) => segment.length > 0);
}

/**
 * @param {RatePoint[]} points At least two, oldest first.
 * @param {Unit} unit
 */
function renderChart(points, unit) {
  const start = points[0].unix_s;
  const duration = Math.max(points[points.length - 1].unix_s - start, 0.001);
  const maxRate = roundUpAxis(points.reduce((max, point) =>
    Math.max(max, point[`offered_${unit}`] || 0, point[`delivered_${unit}`] || 0), 10));
  /** @type {(fraction: number) => number} */
  const getX = (fraction) => PLOT.left + fraction * (PLOT.right - PLOT.left);
  /** @type {(fraction: number) => number} */
  const getY = (fraction) => PLOT.bottom - fraction * (PLOT.bottom - PLOT.top);
  /** @type {(series: Series) => Content} */
  const renderSeries = (series) => h(`g.${series}`, {},
    splitAtUnknownRates(points, series, unit).map((segment) => {
      const positions = segment.map((point) => getX((point.unix_s - start) / duration).toFixed(1));
      const line = segment.map((point, index) => {
        const y = getY(Number(getRate(point, series, unit)) / maxRate);
        return `${positions[index]},${y.toFixed(1)}`;
      }).join(' ');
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
        (unit === 'bps' ? formatBitRate : formatRate)(fraction * maxRate)),
      h('text.muted', {x: getX(fraction), y: HEIGHT - 6, 'text-anchor': anchor},
        formatTimeOfDay(start + fraction * duration)),
    ];
  });
  return h('div.chart', {}, h('svg', {viewBox: `0 0 ${WIDTH} ${HEIGHT}`}, axes,
    renderSeries('offered'), renderSeries('delivered')));
}

/**
 * @param {PageContext} context
 * @param {RatePoint[]} points
 */
export function renderRateCard(context, points) {
  const unit = context.controls.showsBitRate ? 'bps' : 'pps';
  const hasGap = points.some((point) =>
    getRate(point, 'offered', unit) === null || getRate(point, 'delivered', unit) === null);
  const onclick = () => changeControls(context, {showsBitRate: unit === 'pps'});
  return renderCard('Rate', [
    points.length < 2 ? h('p.empty', {}, 'No measurements.') : renderChart(points, unit),
    h('div.legend', {}, h('span.offered', {}, 'offered'), h('span.delivered', {}, 'delivered'),
      hasGap ? h('small.muted', {}, 'gap: unknown rate') : null),
  ], h('button.secondary', {type: 'button', 'data-key': 'Unit', onclick},
    unit === 'pps' ? 'Show bit/s' : 'Show pps'));
}
