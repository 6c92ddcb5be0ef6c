# Commands that acted on nothing said done

An outside test found that `control wait` ended with 0 for a mistyped name, so that a script would restart the next node beside a dead one. Its loop never noticed that nothing had matched. It now ends with 2, also for a role that the host lacks.

A review of the kind found more. `control` passed over a second name, and started nothing without Java. `deploy rotate` in a mistyped folder rendered a new deployment, and with `plaintext` replaced nothing. `cluster down` and `heal` succeeded on a rendered folder, `cut` with no other site, and `lag` with a negative time. All now fail.

`control start` and `cluster start` still mean only that the process was launched: `control wait` and `cluster status` tell the rest. A script that runs `control start storage` on hosts without a node now gets an error.

`ControlScriptTest` and `WrongFolderTest` failed without the fix. Java, `plaintext`, `cut` and `lag` have no test.
