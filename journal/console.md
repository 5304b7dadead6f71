# The web console

This entry was written after the console, from its code, its tests and commit `ea2eed39`. No other design was built or measured, so it records
the choices and their costs, and no comparison.

## The problem

A fraud ring is a shape, and the command line prints it as a list of keys. Analysts needed to see a result as a graph and to expand it, and operators
to see a stream and the cluster without installing anything. Until then, the HTTP API refused requests from web pages, which protects a local
cluster without tokens from any site that its user visits. The console had to keep that protection.

## The choices

| Question | Choice | Cost |
|---|---|---|
| Who serves it? | Every node, on its HTTP port, from memory (`ConsoleFiles`) | The page talks only to the node that served it, so it does not fail over |
| Which API does it use? | The public one: Cypher, streams, status and the admin calls. It can do exactly what the entered token allows | The cluster page makes one call per consumer group, so it shows at most 50 and refreshes them every 10 s |
| How is it built? | Plain JavaScript modules without a bundler. TypeScript checks their JSDoc types | Node.js is needed for the checks and tests, though not for the build |
| What draws the graph? | Cytoscape.js, from its WebJar, so the page loads nothing from another host | The version is named in three files |
| Which pages may call the API? | Only those of the node's own origin, loaded by an IP address, `localhost` or the advertised host (`BrowserGuard`) | The console does not work under another DNS name, such as a proxy's |
| How does stored text stay harmless? | It always becomes a text node, and the content security policy allows only the node's own scripts and no framing | |
| How do 64-bit integers stay exact? | The reviver of `JSON.parse` keeps each number's source text, because a JavaScript number rounds above 2^53 | An older browser gets an error |
| How is an accidental write prevented? | Statements are sent with `read_only` unless "Allow writes" is checked | |

Each view has a limit: 1,000 rows, about 1,000 elements, 25 edges per click and 200 changes. The page states when it reaches one, because a picture
that silently lacks edges is a wrong answer. An expansion asks for one edge more than it draws, to know whether more exist.

## What failed

The static files need no token, but their unread responses counted against the node's budget for all responses. About 1,250 connections that did
not read a script made [requests with tokens fail](bugs/unread-console-files-overload-node.md). They now count only against the limit for
connections without a token.

## Tests

`bin/test-console` runs nine tests in Chromium against real nodes. They cover the demo's ring, roles, a page of another origin, stored markup,
large integers, the stated limits, and a stream across a restart. Rendering speed was not measured.
