// Every change goes through a dialog, which shows a refusal where the operator can act on it.

import { h } from "./dom.js";
import { button } from "./parts.js";

let mayAct = false;

/** The server refuses what a token may not do. This only spares a reader the buttons. */
export const allowActions = (isOperator) => (mayAct = isOperator);

/** A question belongs to the page and the token that it was asked with. */
export const closeDialogs = () => document.querySelectorAll("dialog").forEach((dialog) => dialog.close());

// Not randomUUID, which a page over plain HTTP lacks.
const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

/** Asks, then calls act with the form's values and a key that all its tries share. The dialog stays open until that has succeeded. */
export function ask({ title, text, fields, confirm, danger, act }) {
  let key = newKey();
  let mayHaveActed = false;
  const error = h("p.notice.bad", { role: "alert", hidden: "" });
  const submit = h(`button.${danger ? "danger" : "primary"}`, confirm);
  const buttons = h(
    "div.buttons",
    button("Close", () => dialog.close()),
    submit,
  );
  const dialog = h("dialog", h("form", { onsubmit }, h("h2", title), h("p", text), fields, error, buttons));

  async function onsubmit(event) {
    event.preventDefault();
    submit.disabled = true;
    try {
      await act(Object.fromEntries(new FormData(event.target)), key);
      dialog.close();
      dispatchEvent(new Event("decant-changed"));
    } catch (failure) {
      const refused = failure.status < 500;
      // A key that was refused stays refused. One whose try may still take effect must be kept, or it could do so twice.
      mayHaveActed ||= !refused;
      if (!mayHaveActed) key = newKey();
      error.textContent = refused ? failure.message : `No answer (${failure.message}). It may still take effect.`;
      error.hidden = submit.disabled = false;
    }
  }

  dialog.onclose = () => dialog.remove();
  document.body.append(dialog);
  dialog.showModal();
}

/** A button that asks before it acts. The question is fixed at the click, whatever the page shows later. */
export function action(label, question) {
  const kind = question.danger ? "danger" : question.kind;
  return mayAct && button(label, () => ask({ confirm: label, ...question }), kind);
}
