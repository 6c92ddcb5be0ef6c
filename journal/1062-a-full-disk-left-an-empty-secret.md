# A full disk left an empty secret

**How it showed.** An outside tester of the operator's tools let `deploy rotate` meet a full disk, made room, and rendered again. The new storage secret was an empty file, and a stranger read every document with the empty password.

**Cause.** Secrets were written in place and not synced, and the next run took whatever file existed. By the code the token and the authority could be left so too, and an empty `config.json` passed for one whose first token had been taken out.

**Fix.** `WholeFile` writes all that a later run reads: a draft, a sync, a rename. A secret, key or certificate that an earlier release left empty is refused by name. Nodes refuse the empty password, and servers the empty token, whatever digest they were given.

**Test.** `CredentialRotationTest.aSecretThatWasNeverWrittenIsRefused` and `SecretAuthenticatorTest`, which fail without the fix. No test fills a disk.

**Cost.** Two syncs for each rendered file. Each is now its owner's only, as its folder already was. A token or secret that an operator put there needs 16 characters.
