# A render revived the first token

**How it showed.** `render-revives-first-token`: the first operator's token is revoked by taking it out of the configuration, and every `deploy render` or `rotate` put it back.

**Cause.** The topology could not say that it was gone.

**Fix.** `firstToken: false` leaves it out, and replaces `secrets/token`, so that even `firstToken: true` later admits only a new one. Without the field a render keeps to what the rendered files have,
so a token that was taken out of them by hand stays out. One that was taken out only on the hosts cannot be known of: that needs the field.

**Test.** `FirstTokenTest`. **Cost.** A new field. The token in `cluster.json` is then good for nothing, so commands need one of their own.
