# Who reads the datagrams of a short call?

## Times
