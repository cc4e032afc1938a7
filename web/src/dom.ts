/** Builds and updates elements. Strings always become text, never markup. */

export type Content = Node | string;

export function getElement<Type extends HTMLElement>(id: string): Type {
  return document.getElementById(id) as Type;
}

export function createElement(tag: string, attributes: Record<string, string>, ...children: Content[]): HTMLElement {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Makes the children of `parent` equal to `children`. It reuses elements, which keeps focus, scrolling and clicks in progress. */
export function updateChildren(parent: Element, children: Node[]): void {
  const previous = [...parent.childNodes];
  for (const extra of previous.slice(children.length)) extra.remove();
  children.forEach((child, index) => {
    const current = previous[index];
    if (!current) {
      parent.append(child);
    } else if (current instanceof Element && child instanceof Element && current.tagName === child.tagName) {
      for (const name of current.getAttributeNames()) if (!child.hasAttribute(name)) current.removeAttribute(name);
      for (const { name, value } of child.attributes) if (current.getAttribute(name) !== value) current.setAttribute(name, value);
      updateChildren(current, [...child.childNodes]);
    } else if (!current.isEqualNode(child)) {
      current.replaceWith(child);
    }
  });
}

/** Calls `handle` with the value of each button that is clicked inside the element `id`. */
export function handleButtons(id: string, handle: (value: string) => void): void {
  getElement(id).onclick = (event) => {
    const button = (event.target as Element).closest("button");
    if (button) handle(button.value);
  };
}
