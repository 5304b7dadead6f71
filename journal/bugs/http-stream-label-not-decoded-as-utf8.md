# An HTTP stream with an unescaped non-ASCII label delivered nothing

- Found by: independent client tester (model).
- How it showed: `labels=überweisung` from curl gave status 200 and no change.
- Cause: Netty maps each byte of the request line to a character. It also split at `;`, replaced invalid UTF-8 and dropped all parameters after 1,024.
- Fix: `StreamQuery` decodes raw and escaped bytes together as strict UTF-8, with neither the split nor the limit.
- Test: `StreamQueryTest`.
- Cost: None.
