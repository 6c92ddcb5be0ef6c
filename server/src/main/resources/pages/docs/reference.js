// Draws the OpenAPI file that this server serves.
const spec = await (await fetch('/openapi.json')).json();
const nav = document.querySelector('nav');
const main = document.querySelector('main');

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children.flat().filter(Boolean));
  return made;
}

const follow = node => node?.$ref ? node.$ref.split('/').slice(1).reduce((at, step) => at[step], spec) : node;
const prose = (text = '') => text.split('`').map((part, i) => i % 2 ? element('code', {}, part) : part);
const paragraphs = (text = '') => text.split('\n\n').filter(Boolean).map(part => element('p', {}, prose(part)));
const row = (id, ...cells) => element('tr', {id}, cells.map(cell => element('td', {}, cell)));
const bodySchema = message => Object.values(message.content ?? {})[0]?.schema;

/** A schema as the JSON that it describes. */
function sketch(reference, indent = '') {
  const schema = follow(reference);
  if (schema === spec.components.schemas.Code) return 'string';
  if (schema.enum) return schema.enum.map(value => JSON.stringify(value)).join(' | ');
  if (schema.oneOf) return schema.oneOf.map(choice => sketch(choice, indent)).join(' | ');
  if (schema.items) return `[${sketch(schema.items, indent)}]`;
  if (!schema.properties) return [schema.type].flat().join(' | ');
  const fields = [schema, ...(schema.allOf ?? []).map(follow)].flatMap(part =>
    Object.entries(part.properties).map(([name, field]) => {
      const note = field.description ? `  // ${field.description}` : '';
      return `${indent}  "${name}"${part.required?.includes(name) ? '' : '?'}: ${sketch(field, indent + '  ')}${note}`;
    }));
  return `{\n${fields.join('\n')}\n${indent}}`;
}

function message(title, reference) {
  const found = follow(reference);
  const schema = bodySchema(found);
  return [element('h4', {}, title), ...paragraphs(found.description), schema && element('pre', {tabIndex: 0}, sketch(schema))];
}

function call(path, method, operation) {
  const id = `${method}${path}`.replace(/\W+/g, '-');
  const parameters = [...spec.paths[path].parameters ?? [], ...operation.parameters ?? []].map(follow);
  const role = operation['x-role'];
  nav.append(element('a', {href: `#${id}`}, operation.summary));
  return element('section', {id},
    element('h3', {}, element('span', {className: 'method'}, method.toUpperCase()), ` ${path}`),
    element('p', {}, `${operation.summary}. ${role ? `Takes the role ${role}.` : 'Takes no token.'}`),
    paragraphs(operation.description),
    element('table', {}, parameters.map(it =>
      row('', element('code', {}, it.name), `${sketch(it.schema)}, in the ${it.in}`, prose(it.description)))),
    operation.requestBody && message('Body', operation.requestBody),
    Object.entries(operation.responses)
      .filter(([status]) => !status.endsWith('XX'))
      .flatMap(([status, response]) => message(status, response)));
}

main.append(...paragraphs(spec.info.description));
for (const tag of spec.tags) {
  nav.append(element('h2', {}, tag.name));
  main.append(element('h2', {}, tag.name), ...paragraphs(tag.description));
  for (const [path, item] of Object.entries(spec.paths)) {
    for (const [method, operation] of Object.entries(item)) {
      if (operation.tags?.includes(tag.name)) main.append(call(path, method, operation));
    }
  }
}
nav.append(element('h2', {}, 'Problems'), element('a', {href: '#problems'}, 'Every code'));
main.append(element('section', {id: 'problems'},
  message('Problems', spec.components.responses.Problem),
  element('table', {}, spec.components.schemas.Code.oneOf.map(code =>
    row(code.const ?? 'invalid', element('code', {}, code.const ?? 'invalid-…'), code.title, prose(code.description))))));
document.getElementById(location.hash.slice(1).replace(/^invalid-.*/, 'invalid'))?.scrollIntoView();
