# The filter of a stream in its tokens

Problem: a token passes the changes that its stream's filter dropped. An application that stored tokens and resumed with a wider filter lost those changes silently.
Groups, resume files and the Kafka connector already stored their filter. `OpenStreamIssueTest` showed the loss. The options were compared by reading the released clients; only the last was built.

| Where the filter goes | Verdict |
|---|---|
| A new token version | Java clients of 0.4.0 decode tokens, and refuse it |
| A new part of the last field | They take it for a snapshot cursor, and so never release a snapshot |
| Mixed into the history id | A wrong filter could not be told from a restore, nor accepted on request |
| A Bloom filter of the labels, so that narrower filters pass | With three labels in 56 bits, about 1% of the added labels would pass too |
| A digest in the field of a group's run | Released clients and nodes copy that field unchanged |

The first version used the whole field, and so bound no token of a group. A tester continued such a token without its group, and skipped changes. The digest now has 38 bits above the run,
and an acknowledgement removes it. A stream that was open at `admin finalize` binds its later tokens, except those of single rows of a snapshot in progress.

Any other filter is refused, as in a group, unless the request has `update_filter`. The token of a stream without a filter has no digest, and suits every filter.

Cost: the tokens of a filtered stream grow by up to 18 bytes, and a program that changes its filter must set `update_filter`. Tokens from before feature level 2 name no filter.
