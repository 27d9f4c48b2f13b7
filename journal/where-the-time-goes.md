# Where the main job's time goes

## The questions

One machine cannot answer these, since its nodes share a disk and a page cache, and loopback has no price for a packet.

1. On the brief's own test, 50 million rows of 1,667 bytes on 16 small nodes, how long is the night beside the least that the hardware could need? What do the machines do meanwhile, and why are the last ones last?
2. Does one night there keep every promise, with a node killed and an instant held for about one write a row? How does release 0.5 do on the same machines?

The smallest cluster for both has 16 storage and 6 export nodes, which their disks of 32 GB need, 6 machines for the live load and 10 for the partners.
