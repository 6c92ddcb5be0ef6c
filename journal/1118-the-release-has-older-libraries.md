# The release has older libraries than the pom names

An outside tester of the clients noticed it. The archive, like `./decant`, has Netty 4.1.133 and jackson-core 2.18.6, and not 4.1.138 and 2.21.9: `lab` brings them in with Vert.x, and Maven takes the nearest.
So every test on a real cluster runs what ships, but the server's unit tests do not. Run once on the shipped versions, those 106 tests had no failure.

It was left so. No wrong answer is known to come of it, while the newer jackson-core refuses names that the servers have stored (1081).
