# One Jackson and one Netty, and a GET that was sent twice

**The libraries.** Entry 1118 left the release with older libraries than the pom named, since the newer jackson-core refuses names that servers have stored, such as `{"\ud800":1}`. Both are now pinned by their BOMs, and `node/` keeps the very jars that it had. Netty's BOM also raised the node's TLS library at first, which a comparison of the folders showed.

The server checks a document with Jackson, but stores its bytes. So it shows Jackson the escape of another character in place of each surrogate's, which keeps all offsets. To refuse such names from now on was not chosen: a backup that has one could not be restored. The cost is one more look at each byte of a body, and was not measured.

**The GET.** With `attempts(1)` the Java client promises one request, but the JDK repeats a GET whose connection closes without an answer. Its only switch is a property of the whole JVM, which a library must not set. The request's empty body now refuses to give its length a second time. That rests on how the JDK writes a head, so it counts only calls from that class: on a JDK that works otherwise, a read is at worst repeated. It holds on JDK 17 and 25, for a connection that is closed, reset, or closed at its second use.
