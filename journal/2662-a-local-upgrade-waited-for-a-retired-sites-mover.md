# A local upgrade waited for a retired site's mover

An outside test found that `decant upgrade --dir DIR --retire SITE` never got beyond step 4. `LocalUpgrade` took every site with a new node for a remaining one, restarted the retired site's mover, and waited for it to be ready.

The command now tells it which sites the store has fenced, at every step from the third on, and it leaves their processes alone. It costs nothing. `upgrade-retires-a-site-in-a-cut` runs to the end.
