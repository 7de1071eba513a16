# K10: an old epoch's blocks were taken on their signatures

See [leads-1](leads-1.md).
