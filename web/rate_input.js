// A form field for a packet rate. It is a text field, because a number field silently discards the
// "k" of "5k".
import {h} from './dom.js';

const RATE_PATTERN = /^(\d+(?:\.\d+)?) *([kKM]?) *(?:pps)?$/;

/**
 * @param {string} label
 * @param {Properties} properties
 */
export function renderRateInput(label, properties) {
  return h('label', {}, `${label} (pps, such as 800 or 5k)`,
    h('input', {name: 'rate', autocomplete: 'off', ...properties}));
}

/**
 * Returns null for an empty field, and throws for an invalid one.
 * @param {FormData} values
 */
export function readRateInput(values) {
  const text = String(values.get('rate')).trim();
  if (text === '') return null;
  const [, number, suffix] = text.match(RATE_PATTERN) || [];
  const pps = Number(`${number}e${suffix === 'M' ? 6 : suffix ? 3 : 0}`);
  if (pps > 0) return pps;
  throw new Error(`"${text}" is not a positive rate such as 800, 5k or 1.5M`);
}
