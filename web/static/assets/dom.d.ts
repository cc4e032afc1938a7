/** Builds and updates elements. Strings always become text, never markup. */
export type Content = Node | string;
export declare function getElement<Type extends HTMLElement>(id: string): Type;
export declare function createElement(tag: string, attributes: Record<string, string>, ...children: Content[]): HTMLElement;
/** Makes the children of `parent` equal to `children`. It reuses elements, which keeps focus, scrolling and clicks in progress. */
export declare function updateChildren(parent: Element, children: Node[]): void;
/** Calls `handle` with the value of each button that is clicked inside the element `id`. */
export declare function handleButtons(id: string, handle: (value: string) => void): void;
