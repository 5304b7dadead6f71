/** Commands that create certificates and manage access tokens. */
@NullMarked
package io.raftgraph.cli.security;

import org.jspecify.annotations.NullMarked;
