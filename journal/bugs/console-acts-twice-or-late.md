# The console wrote twice, cancelled late or the wrong query, and skipped changes silently

- Found by: an independent tester (model), in Chromium.
- Showed as: a double click on Run created two edges. Cancel let up to 2,050 more deletes through. Cancel on the cluster page ended the query of the next row. Follow at `latest` on a node that was down said "resuming", and skipped 37 changes.
- Cause: a fast statement ended between the clicks. The node waited 5 s to tell a close from a half-close. The table was rebuilt under the pointer. A stream without a first line has no position.
- Fix: Run ignores the second click while writes are allowed. A browser's close cancels at once. No row moves while the pointer is on the table. A stream that starts late says so for as long as it runs.
- Test: four tests in `console/test/console.test.js`.
