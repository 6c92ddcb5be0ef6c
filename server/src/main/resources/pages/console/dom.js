// Views build plain elements with h(), and patch() makes the page match them. Text never passes through an HTML parser.

const SVG_TAGS = new Set(["svg", "path", "line", "text"]);
const EVENTS = ["onclick", "oninput", "onsubmit"];

/** h("a.button.primary", {href}, "text", child). Children may be nested arrays; null and false are left out. */
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (EVENTS.includes(name)) element[name] = value;
    // The content security policy forbids style attributes, but not the style object.
    else if (name === "width") element.style.width = `${100 * value}%`;
    else if (isShown(value)) element.setAttribute(name, value);
  }
  element.append(...rest.flat(Infinity).filter(isShown));
  return element;
}

/** Changes only what differs, so that focus, selection and a click under way outlive each refresh. */
export function patch(shown, wanted) {
  if (shown.nodeName !== wanted.nodeName || shown.id !== wanted.id) {
    shown.replaceWith(wanted);
  } else if (shown.nodeType === Node.TEXT_NODE) {
    if (shown.data !== wanted.data) shown.data = wanted.data;
  } else {
    patchAttributes(shown, wanted);
    patchChildren(shown, [...wanted.childNodes]);
  }
}

function patchAttributes(shown, wanted) {
  for (const name of shown.getAttributeNames()) {
    if (!wanted.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const { name, value } of wanted.attributes) {
    if (shown.getAttribute(name) === value) continue;
    if (name === "style") shown.style.cssText = value;
    else shown.setAttribute(name, value);
  }
  for (const event of EVENTS) shown[event] = wanted[event];
}

function patchChildren(shown, children) {
  while (shown.childNodes.length > children.length) shown.lastChild.remove();
  children.forEach((child, i) => (shown.childNodes[i] ? patch(shown.childNodes[i], child) : shown.append(child)));
}

const isShown = (value) => value != null && value !== false;
