# A group reset or delete ran after its client had given up

- Found by: code review (model).
- Shown by: in the simulator, a command that was cancelled while the coordinator was paused still moved the group's positions, or deleted the group.
- Cause: the deadline and the connection were checked only on arrival. The fence that follows takes a new epoch whenever it reaches the coordinator, so a late one outranks every command sent in between.
- Fix: the node checks again once it has the epoch. A command that is sent after the client has given up therefore gets a higher epoch, and the shards and the coordinator refuse the lower one.
- Test: `LateGroupCommandTest`.
- Cost: two loop cycles per command. A late fence can still make a concurrent delete fail, which can be repeated.
