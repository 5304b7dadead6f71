# The release archive's docs named commands that only a checkout has

- Found by: independent release tester (model).
- Showed as: `bin/test`, `bin/package` and the Maven command of the Java examples failed in an unpacked archive.
- Cause: The release check covered links, but not commands.
- Fix: The Java examples run from source against `lib/`. Other such commands say that they need a checkout.
- Test: `bin/check-release` looks for such commands, and runs those of the Java examples.
