/** No compiler checks plain JavaScript, where a misspelled condition would overwrite the document. */
export function only<T extends object>(options: T, ...known: (keyof T & string)[]): T {
  const unknown = Object.entries(options).find(
    ([name, value]) => !known.some((it) => it === name) && value !== undefined,
  );
  if (unknown !== undefined) throw new TypeError(`there is no option ${unknown[0]}`);
  return options;
}
