// Pages are rebuilt every second as trees of plain objects and patched into the document, which
// preserves focus, text selection and scroll positions. Strings only ever become text nodes.

const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';
// Takes the focus when a focused descendant disappears.
export const FOCUS_REGION_SELECTOR = '[tabindex="-1"]';

/** @type {WeakMap<Element, Properties>} */
const appliedProperties = new WeakMap();

/**
 * @param {Content} content
 * @returns {(VirtualElement | string)[]}
 */
function flattenContent(content) {
  if (Array.isArray(content)) return content.flatMap(flattenContent);
  if (content === null || content === false) return [];
  return [typeof content === 'number' ? String(content) : content];
}

/**
 * Builds a virtual element, by the hyperscript convention. A property named "on..." is an event
 * handler, and any other one is an attribute. An element with a "data-key" is only ever patched
 * into an element with the same key, so focus and clicks stay with the item that it stands for.
 * @param {string} selector A tag with optional classes, such as "td.number".
 * @param {Properties} properties
 * @param {Content[]} content
 * @returns {VirtualElement}
 */
export function h(selector, properties = {}, ...content) {
  const [tag, ...classes] = selector.split('.');
  return {
    tag,
    properties: {class: classes.length > 0 && classes.join(' '), ...properties},
    children: flattenContent(content),
  };
}

/**
 * @param {Element} element
 * @param {Properties} properties
 */
function patchProperties(element, properties) {
  const previous = appliedProperties.get(element) || {};
  for (const name of Object.keys({...previous, ...properties})) {
    const value = properties[name];
    if (value === previous[name]) continue;
    if (name.startsWith('on')) {
      Reflect.set(element, name, value || null);
    } else if (value === undefined || value === false) {
      element.removeAttribute(name);
    } else {
      element.setAttribute(name, value === true ? '' : String(value));
    }
  }
  appliedProperties.set(element, properties);
}

/**
 * @param {Element} parent
 * @param {ChildNode | undefined} node
 * @param {VirtualElement | string} child
 * @returns {ChildNode} `node` if it can be reused, and otherwise its replacement.
 */
function patchNode(parent, node, child) {
  if (typeof child === 'string') {
    if (!(node instanceof Text)) return document.createTextNode(child);
    if (node.data !== child) node.data = child;
    return node;
  }
  const namespace = child.tag === 'svg' ? SVG_NAMESPACE : parent.namespaceURI;
  const element = node instanceof Element && node.localName === child.tag ?
    node : document.createElementNS(namespace, child.tag);
  patchProperties(element, child.properties);
  patchChildren(element, child.children);
  return element;
}

/** @param {ChildNode} node */
function getNodeKey(node) {
  return node instanceof Element ? node.getAttribute('data-key') || '' : '';
}

/**
 * Focuses the first of `candidates` that is still in the document, unless an element has the focus.
 * @param {(Element | null)[]} candidates
 */
export function restoreFocus(...candidates) {
  if (document.activeElement !== document.body) return;
  const element = candidates.find((candidate) => candidate !== null && candidate.isConnected);
  if (element instanceof HTMLElement) element.focus({preventScroll: true});
}

/**
 * @param {Element} parent
 * @param {Content} content
 */
export function patchChildren(parent, content) {
  /** @type {Map<string, ChildNode[]>} Nodes with the same key, or none, are reused in order. */
  const nodesByKey = new Map();
  for (const node of parent.childNodes) {
    const nodes = nodesByKey.get(getNodeKey(node)) || [];
    nodes.push(node);
    nodesByKey.set(getNodeKey(node), nodes);
  }
  const patchedNodes = new Set(flattenContent(content).map((child) => {
    const key = typeof child === 'string' ? '' : String(child.properties['data-key'] || '');
    return patchNode(parent, (nodesByKey.get(key) || []).shift(), child);
  }));
  const focused = document.activeElement;
  for (const node of [...parent.childNodes]) {
    if (!patchedNodes.has(node)) node.remove();
  }
  let next = parent.firstChild;
  for (const node of patchedNodes) {
    if (node === next) next = node.nextSibling;
    else parent.insertBefore(node, next);
  }
  // An element loses the focus when it is moved or removed.
  if (focused !== document.activeElement) {
    restoreFocus(focused, parent.closest(FOCUS_REGION_SELECTOR));
  }
}
