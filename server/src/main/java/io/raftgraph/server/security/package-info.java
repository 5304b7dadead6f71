/** TLS, and the authentication of clients by access token. */
@NullMarked
package io.raftgraph.server.security;

import org.jspecify.annotations.NullMarked;
