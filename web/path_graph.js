// Draws the flood from its entries, on the left, to the victim. Line width shows the rate. By
// default only the largest entries are drawn, so the size of the alliance does not matter.
import {
  changeControls, describeEmptyList, renderCard, renderFilter, renderNote,
} from './components.js';
import {h} from './dom.js';
import {
  formatConstant, formatCount, formatLink, formatOfferedRate, formatPercentage, formatRate,
  truncateText,
} from './format.js';
import {layOutPath} from './path_layout.js';
import {describeSourceState, getLinkKey, isLimited, sumShares} from './sources.js';

/** @typedef {import('./format.js').MemberDirectory} MemberDirectory */
/** @typedef {import('./path_layout.js').PathNode} PathNode */
/** @typedef {{x: number, y: number}} Point */

const DEFAULT_SOURCE_COUNT = 12;
const ROW_HEIGHT = 42;
const SOURCE_WIDTH = 290;
const NODE_WIDTH = 76;
const MIN_COLUMN_WIDTH = 104;
const MIN_WIDTH = 860;
const MAX_LINE_WIDTH = 20;

/** @param {number} row */
function getRowCenter(row) {
  return (row + 0.5) * ROW_HEIGHT;
}

/**
 * Runs level from `start`, and bends within `bendWidth` of `end`.
 * @param {Point} start
 * @param {Point} end
 * @param {number} bendWidth
 */
function formatCurve(start, end, bendWidth) {
  const middleX = end.x - bendWidth / 2;
  return `M${start.x} ${start.y}H${end.x - bendWidth}` +
    `C${middleX} ${start.y} ${middleX} ${end.y} ${end.x} ${end.y}`;
}

/**
 * @param {string} curve
 * @param {string} style
 * @param {number} share
 * @param {string} tooltip
 */
function renderLine(curve, style, share, tooltip) {
  const width = 1.5 + MAX_LINE_WIDTH * Math.min(share, 1);
  return h(`path.flow.${style}`, {d: curve, 'stroke-width': width.toFixed(1)},
    h('title', {}, tooltip));
}

/**
 * @param {PageContext} context
 * @param {Source} source
 * @param {number} row
 * @param {MemberDirectory} members
 */
function renderSource(context, source, row, members) {
  const {entry} = source;
  const {severity, text} = describeSourceState(source);
  const title = entry.boundary_asn ?
    `Behind ${members.getLabel(entry.boundary_asn)}` : members.getLabel(entry.asn);
  const link = entry.direction === 'in' ? formatLink(entry) : `unknown link, out on ${entry.link}`;
  const right = {x: SOURCE_WIDTH - 10, 'text-anchor': 'end'};
  const onclick = () => changeControls(context, {selectedLink: getLinkKey(entry)});
  return h(`g.source.${severity}`, {transform: `translate(0 ${getRowCenter(row)})`, onclick},
    h('title', {}, `${title}, ${link}: ${formatOfferedRate(entry)} (${source.kind})`),
    h(source.kind === 'boundary' ? 'rect.dashed' : 'rect',
      {x: 1, y: -18, width: SOURCE_WIDTH - 1, height: 36, rx: 6}),
    h('text.strong', {x: 10, y: -3}, truncateText(title, 27)),
    h('text.muted', {x: 10, y: 12}, truncateText(link, 42 - text.length)),
    h('text.strong', {...right, y: -3}, formatPercentage(entry.share)),
    h('text.state', {...right, y: 12}, text));
}

/**
 * @param {Incident} incident
 * @param {PathNode} node
 * @param {Point} position
 * @param {MemberDirectory} members
 */
function renderNode(incident, node, position, members) {
  const unreached = incident.unreached.find(({asn}) => asn === node.asn);
  const isVictim = node.hopCount === 0;
  const label = `AS${node.asn}`;
  const style = isVictim ? 'victim' : unreached ? 'warning' : 'transit';
  return h(`g.member.${style}`, {transform: `translate(${position.x} ${position.y})`},
    h('title', {}, members.getLabel(node.asn),
      unreached ? `: ${formatConstant(unreached.reason)}` : ''),
    h(unreached && !unreached.partial ? 'rect.dashed' : 'rect',
      {y: -14, width: NODE_WIDTH, height: 28, rx: 6}),
    h('text', {
      x: NODE_WIDTH / 2,
      y: 4,
      'text-anchor': 'middle',
      textLength: label.length > 8 && NODE_WIDTH - 8,
      lengthAdjust: 'spacingAndGlyphs',
    }, label),
    isVictim && h('text.muted', {x: NODE_WIDTH / 2, y: 28, 'text-anchor': 'middle'}, 'victim'));
}

/**
 * @param {PageContext} context
 * @param {Incident} incident
 * @param {Source[]} sources
 * @param {MemberDirectory} members
 */
function renderGraph(context, incident, sources, members) {
  const {rows, nodes} = layOutPath(incident, sources);
  const columnCount = 1 + Math.max(...nodes.map((node) => node.hopCount));
  const columnWidth = Math.max(MIN_COLUMN_WIDTH, (MIN_WIDTH - SOURCE_WIDTH) / columnCount);
  const width = SOURCE_WIDTH + columnCount * columnWidth + 1;
  const height = ROW_HEIGHT * Math.max(rows.length, ...nodes.map((node) => node.row + 1.3));
  const maxRate = Math.max(1, incident.offered_pps,
    ...nodes.flatMap((node) => [...node.downstream.values()].map(Number)));
  /** @type {(node: PathNode) => Point} */
  const getPosition = (node) =>
    ({x: width - 1 - NODE_WIDTH - node.hopCount * columnWidth, y: getRowCenter(node.row)});
  /** @type {(start: Point, node: PathNode) => string} */
  const getCurve = (start, node) => formatCurve(start, getPosition(node), columnWidth - NODE_WIDTH);

  const hopLines = nodes.map((node) => [...node.downstream].map(([receiver, pps]) => {
    const curve = getCurve(getPosition(node), receiver);
    const tooltip = `AS${node.asn} to AS${receiver.asn}: ${formatRate(pps)}`;
    return pps === null ? renderLine(curve, 'neutral.dashed', 0, 'No member saw this part') :
      renderLine(curve, 'neutral', pps / maxRate, tooltip);
  }));
  const entryLines = rows.map(({source, node}, row) => renderLine(
    getCurve({x: SOURCE_WIDTH, y: getRowCenter(row)}, node), describeSourceState(source).severity,
    source.entry.share, formatOfferedRate(source.entry)));
  // A long path scrolls instead of shrinking until its text is unreadable.
  const size = {viewBox: `0 0 ${width} ${height}`, width: width > 1.3 * MIN_WIDTH ? width : '100%'};
  return h('div.graph.scrollable', {}, h('svg', size, hopLines, entryLines,
    rows.map(({source}, row) => renderSource(context, source, row, members)),
    nodes.map((node) => renderNode(incident, node, getPosition(node), members))));
}

/**
 * @param {PageContext} context
 * @param {Source[]} remainder The sources beyond the default count.
 */
function renderRemainder(context, remainder) {
  const {controls} = context;
  const onclick = () => changeControls(context, {showsAll: !controls.showsAll});
  return h('footer', {},
    `${formatCount(remainder.length, 'smaller entry', 'smaller entries')}: ` +
      `${formatPercentage(sumShares(remainder))} of the flood, ` +
      `${remainder.filter(isLimited).length} limited`,
    h('button.secondary', {onclick}, controls.showsAll ? 'Draw the largest' : 'Draw all'));
}

/**
 * @param {PageContext} context
 * @param {Incident} incident
 * @param {Source[]} sources Sorted by decreasing share.
 * @param {MemberDirectory} members
 */
export function renderPathCard(context, incident, sources, members) {
  const {selectedLink, showsAll} = context.controls;
  const filter = renderFilter(context, 'Filter by member, link or state');
  const selected = sources.find(({entry}) => getLinkKey(entry) === selectedLink);
  if (selected) {
    const onclick = () => changeControls(context, {selectedLink: ''});
    return renderCard('Attack path', [
      renderGraph(context, incident, [selected], members),
      h('footer', {}, h('button.secondary', {onclick}, 'Back to all entries')),
    ], [renderNote("Every path from this entry's member."), filter]);
  }
  const remainder = sources.slice(DEFAULT_SOURCE_COUNT);
  const drawn = showsAll ? sources : sources.slice(0, DEFAULT_SOURCE_COUNT);
  return renderCard('Attack path', [
    drawn.length > 0 ? renderGraph(context, incident, drawn, members) :
      h('p.empty', {}, describeEmptyList(context, 'No entries.')),
    remainder.length > 0 && renderRemainder(context, remainder),
  ], [renderNote('Main paths. Click an entry for all of its paths.'), filter]);
}
