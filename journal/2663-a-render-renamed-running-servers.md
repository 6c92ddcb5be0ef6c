# A render renamed running servers

An outside test took the first host out of the list of servers, and later revoked the first token. `control stop`, `start` and `wait` all ended with 0, and the old server went on admitting the token.

Servers and movers were named by their place in the list, and `control` knew a process by its name and its readiness by the port alone. Now a host's port keeps its name (`ServiceNames`), which a folder of 0.5.0 gives from its listing. A process that is left out stays in its host's script, which stops it and fails while it runs. And `control` fails if a process is dead but its port is open, which covers what 0.5.0 has already renamed.

It costs one more file in the rendered folder. A host that has no process left gets no script, so the render says once what to stop there.

`ServiceNamesTest` and `ControlScriptTest` failed without the fix.
