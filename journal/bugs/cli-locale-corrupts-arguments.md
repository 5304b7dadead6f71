# The CLI corrupted keys under a locale that is not installed

- Found by: independent tester (model).
- How it showed: With a missing `LANG=en_US.UTF-8`, two different non-ASCII keys became one vertex, with exit code 0.
- Cause: The launcher replaced only the locales named `C` and `POSIX`, and the JVM decoded the arguments as ASCII.
- Fix: The launcher asks `locale charmap`, and `Main` refuses an argument with U+FFFD.
- Test: `test_cli_keeps_a_key_under_a_locale_that_is_not_installed`.
- Cost: One more short process per command. U+FFFD itself must be escaped in `--json`.
