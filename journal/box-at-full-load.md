# Where the time goes on `box` at full load
