# `backup` and `restore` failed while the first node was cut off

- Found by: independent operator tester (model).
- Showed as: Both exited with `NO_QUORUM` in 6 of 6 runs, although the other two nodes of `--address` had a majority.
- Cause: Their metadata calls, and that of `import`, made one attempt on the first responsive node.
- Fix: Their first such call is marked safe. After `NO_QUORUM` the client repeats a safe call, and asks that node last from then on. `verify` and admin commands still use the first responsive node.
- Test: `BackupIT.backupAndRestoreLeaveAFirstNodeThatIsCutOff`.
- Cost: Without a metadata majority, these commands fail after about a third of `--timeout`.
