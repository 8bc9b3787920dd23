// Creates elements. All server text enters the page as text nodes.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

export function createLink(query, text = query) {
  return Object.assign(createElement("a", "", text), { href: `#${encodeURIComponent(query)}` });
}

// Changes only the nodes that differ, so that a refresh keeps the focus and the selected text.
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (current.isEqualNode(child)) return;
    else if (current.cloneNode().isEqualNode(child.cloneNode())) updateChildren(current, [...child.childNodes]);
    else current.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}
