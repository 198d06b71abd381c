// A modal form. Every change is confirmed in one, because rows can move during a click.
import {UnconfirmedError, UnknownOutcomeError} from './api.js';
import {FOCUS_REGION_SELECTOR, h, patchChildren, restoreFocus} from './dom.js';
import {formatError} from './format.js';

// Longer than a double tap, whose second half would otherwise land on the confirmation.
const SUBMIT_DELAY_MS = 600;

/**
 * @typedef {object} DialogOptions
 * @property {string} title
 * @property {Content} content
 * @property {string} submitLabel
 * @property {(values: FormData) => Promise<string | void>} submit May resolve to a notice. The
 *     dialog stays open, or opens again, to show a notice or an error.
 */

/** @param {unknown} error */
function describeFailure(error) {
  if (error instanceof UnconfirmedError) return `Unconfirmed: ${error.message}.`;
  return error instanceof UnknownOutcomeError ?
    `The outcome is unknown: ${error.message}. The change may still take effect, so check the ` +
      'page or the audit log.' :
    `Not changed: ${formatError(error)}.`;
}

/**
 * @param {PageContext} context
 * @param {DialogOptions} options
 */
export function openDialog(context, options) {
  if (document.querySelector('dialog[open]')) return;
  const dialog = document.createElement('dialog');
  const opener = document.activeElement;
  const region = opener && opener.closest(FOCUS_REGION_SELECTOR);
  /** @type {'opening' | 'ready' | 'sending' | 'done'} */
  let phase = 'opening';
  let mayHaveChanged = false;
  let message = '';
  let shownHash = '';

  /** @param {SubmitEvent & {target: HTMLFormElement}} event */
  async function submitForm(event) {
    event.preventDefault();
    if (phase !== 'ready') return;
    const values = new FormData(event.target);
    phase = 'sending';
    message = 'Waiting for the manager. Closing this dialog does not cancel the change.';
    renderForm();
    try {
      message = await options.submit(values) || '';
      phase = 'done';
    } catch (error) {
      mayHaveChanged = mayHaveChanged || error instanceof UnknownOutcomeError;
      message = describeFailure(error);
      phase = 'ready';
    }
    if (message) showForm();
    else dialog.close();
    await context.refresh();
  }

  function renderForm() {
    const canCancel = !mayHaveChanged && (phase === 'opening' || phase === 'ready');
    patchChildren(dialog, h('form', {onsubmit: submitForm},
      h('h1', {}, options.title),
      options.content,
      h(phase === 'ready' ? 'p.problem' : 'p.notice', {role: 'alert', hidden: !message}, message),
      h('div.actions', {},
        h('button.secondary', {type: 'button', onclick: () => dialog.close()},
          canCancel ? 'Cancel' : 'Close'),
        phase !== 'done' &&
          h('button.primary', {disabled: phase !== 'ready'}, options.submitLabel))));
  }

  function showForm() {
    shownHash = location.hash;
    window.addEventListener('hashchange', closeOnNavigation);
    renderForm();
    if (!dialog.open) document.body.appendChild(dialog).showModal();
  }

  // A submission may navigate by itself, and then has a notice to show.
  const closeOnNavigation = () => {
    if (location.hash !== shownHash) dialog.close();
  };
  dialog.onclose = () => {
    if (dialog.open) return;
    window.removeEventListener('hashchange', closeOnNavigation);
    dialog.remove();
    restoreFocus(opener, region);
  };
  showForm();
  setTimeout(() => {
    phase = 'ready';
    renderForm();
  }, SUBMIT_DELAY_MS);
}
