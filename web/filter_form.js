// A form whose fields are the query of a list. The query is part of the location.
import {RefusalError} from './api.js';
import {h} from './dom.js';

/** @type {Record<string, string>} */
const PLACEHOLDERS = {since: 'since: date or 24h', until: 'until'};

/**
 * @param {string} hashPrefix What precedes the query in the location.
 * @param {URLSearchParams} query
 * @param {string[]} names Of the text fields.
 * @param {Content} firstField
 */
export function renderFilterForm(hashPrefix, query, names, firstField = null) {
  /** @param {SubmitEvent & {target: HTMLFormElement}} event */
  const onsubmit = (event) => {
    event.preventDefault();
    const fields = [...new FormData(event.target)]
      .map(([name, value]) => [name, String(value).trim()]).filter(([, value]) => value);
    location.hash = hashPrefix + new URLSearchParams(fields);
  };
  return h('form.filters', {onsubmit, 'data-key': 'filters'},
    firstField,
    names.map((name) => h('input', {
      name, 'aria-label': name, placeholder: PLACEHOLDERS[name] || name,
      value: query.get(name) || '',
    })),
    h('button.secondary', {}, 'Filter'));
}

/**
 * A field that the user has edited no longer follows its attributes, as it must after Back.
 * @param {string} queryText
 */
export function synchronizeFilterForm(queryText) {
  const query = new URLSearchParams(queryText);
  for (const field of document.querySelectorAll('form.filters [name]')) {
    Reflect.set(field, 'value', query.get(String(field.getAttribute('name'))) || '');
  }
}

/**
 * @param {string} hashPrefix
 * @param {URLSearchParams} query
 * @param {string | null} cursor The `next` field of a page.
 */
export function renderOlderLink(hashPrefix, query, cursor) {
  const olderQuery = new URLSearchParams(query);
  olderQuery.set('before', String(cursor));
  return cursor !== null && h('footer', {}, h('a', {href: hashPrefix + olderQuery}, 'Older'));
}

/**
 * Shows the manager's refusal of a filter, and throws any other error.
 * @param {unknown} error
 */
export function renderFilterError(error) {
  if (!(error instanceof RefusalError) || error.code !== 'invalid_request') throw error;
  return h('p.empty.problem', {role: 'alert'}, error.message);
}
