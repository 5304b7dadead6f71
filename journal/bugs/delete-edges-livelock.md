# One `delete_edges` blocked every leader of its shard

- Found by: independent stress tester (model).
- Showed as: No writes on a loop for 10 minutes, also after a restart, with 100,000 labels on one vertex.
- Cause: A step was bounded only by matching edges, and opening each list searched the header linearly.
- Fix: `HeaderIndex`, and a step ends after 32 lists without a match. Named labels need no listing. Listing all labels of a vertex is still one piece of work.
- Test: `RequestWorkTest`.
