// Elements that several pages use.
import {downloadFile} from './api.js';
import {h} from './dom.js';
import {formatError, formatPercentage} from './format.js';

const MAX_ROW_COUNT = 500;

/**
 * @param {Severity} severity
 * @param {string} text
 */
export function renderBadge(severity, text) {
  return h(`span.badge.${severity}`, {}, text);
}

/** @param {Content[]} content */
export function renderNote(...content) {
  return h('div.note', {}, content);
}

/**
 * @param {string} title
 * @param {Content} content
 * @param {Content} controls
 */
export function renderCard(title, content, controls = null) {
  return h('section.card', {'aria-label': title, 'data-key': title, tabindex: -1},
    h('header', {}, h('h2', {}, title), controls), content);
}

/**
 * @param {Content} title
 * @param {Content} description
 * @param {Content} actions
 */
export function renderPageHeader(title, description, actions = null) {
  return h('header.page-header', {tabindex: -1},
    h('div', {}, h('h1', {}, title), renderNote(description)), h('div.actions', {}, actions));
}

/**
 * @param {string} title
 * @param {Severity} severity
 * @param {string} value
 * @param {string} note
 */
export function renderTile(title, severity, value, note) {
  return h(`section.tile.${severity}`, {'aria-label': title},
    h('h2', {}, title), h('strong', {}, value), renderNote(note));
}

/**
 * @template T
 * @param {T[]} rows
 * @param {(row: T) => string} getKey Identifies a row across refreshes.
 * @param {Record<string, (row: T) => Content>} columns Cell renderers by column name.
 * @param {string} emptyText
 */
export function renderTable(rows, getKey, columns, emptyText) {
  if (rows.length === 0) return h('p.empty', {}, emptyText);
  // A narrow screen shows each cell's "data-label" in place of the header row.
  /** @param {T} row */
  const renderRow = (row) => h('tr', {'data-key': getKey(row)},
    Object.entries(columns).map(([name, renderCell]) =>
      h('td', {'data-label': name}, h('div', {}, renderCell(row)))));
  return h('div.scrollable', {},
    h('table', {},
      h('thead', {}, h('tr', {}, Object.keys(columns).map((name) => h('th', {}, name)))),
      h('tbody', {}, rows.slice(0, MAX_ROW_COUNT).map(renderRow))),
    rows.length > MAX_ROW_COUNT &&
      h('p.empty', {}, `Showing the first ${MAX_ROW_COUNT} of ${rows.length} rows.`));
}

/**
 * @param {import('./format.js').MemberDirectory} members
 * @param {number} asn
 */
export function renderMember(members, asn) {
  return [h('b', {}, members.getLabel(asn)), renderNote(members.getContact(asn))];
}

/** @param {number} fraction */
export function renderFraction(fraction) {
  return h('span.fraction', {},
    h('progress', {value: fraction.toFixed(3)}), formatPercentage(fraction));
}

/**
 * Renders a button for a change, disabled for a read-only token.
 * @param {PageContext} context
 * @param {'primary' | 'secondary' | 'destructive'} style
 * @param {string} label
 * @param {() => void} onclick
 */
export function renderAction(context, style, label, onclick) {
  const disabled = context.session.role !== 'operator';
  const title = disabled && 'This token is read-only';
  return h(`button.${style}`, {type: 'button', 'data-key': label, disabled, title, onclick}, label);
}

/**
 * Renders a button for a change that no scoped token may make.
 * @type {(...parameters: Parameters<typeof renderAction>) => Content}
 */
export const renderMemberAction = (context, ...parameters) =>
  context.status !== null && renderAction(context, ...parameters);

/**
 * @param {string} path Relative to /v1/.
 * @param {string} fileName
 */
export function renderReportButton(path, fileName) {
  return renderDownloadButton('Report', path, fileName);
}

/**
 * @param {string} label
 * @param {string} path Relative to /v1/.
 * @param {string} fileName
 */
export function renderDownloadButton(label, path, fileName) {
  const onclick = () => downloadFile(path, fileName)
    .catch((error) => window.alert(`No report: ${formatError(error)}.`));
  return h('button.secondary', {type: 'button', 'data-key': label, onclick}, label);
}

export function renderBrand() {
  return h('div.brand', {}, h('img', {src: 'icon.svg', alt: ''}), 'Bifrost');
}

/**
 * @param {PageContext} context
 * @param {string} label
 */
export function renderFilter(context, label) {
  /** @param {{target: HTMLInputElement}} event */
  const oninput = (event) => {
    context.controls.filter = event.target.value;
    context.render();
  };
  const value = context.controls.filter;
  return h('input', {type: 'search', 'aria-label': label, placeholder: label, value, oninput});
}

/**
 * Every term must occur in a field. "not limited" is one term, and "limited" does not find it.
 * @param {PageContext} context
 * @param {string[]} fields
 */
export function matchesFilter(context, ...fields) {
  const terms = context.controls.filter.toLowerCase().replace(/\s+/g, ' ').match(/(not )?\S+/g);
  return (terms || []).every((term) => fields.some((field) =>
    (field.startsWith('not ') ? field.startsWith(term) : field.toLowerCase().includes(term))));
}

/**
 * @param {PageContext} context
 * @param {string} text For a list that is empty without a filter.
 */
export function describeEmptyList(context, text) {
  return context.controls.filter.trim() ? 'Nothing matches the filter.' : text;
}

/**
 * @param {PageContext} context
 * @param {Partial<PageContext['controls']>} change
 */
export function changeControls(context, change) {
  Object.assign(context.controls, change);
  context.render();
}
