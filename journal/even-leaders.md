# Leaders follow what their machines can do

## The problem

In two [wide nights](where-the-time-goes.md#the-wide-night-again) on 16 storage machines, write p99 rose to seconds for 20 to 75 s at a time, while the median hardly moved.
We had only the logs and a sample of each machine for each second. A node's reads of its disk show how much it leads, so we set those out in the order of [the ring](replica-sets.md). A *share* is a sixteenth of the ranges.

| Stretch | The ring there | The leader between | What tipped it |
|---|---|---|---|
| The short night, 305 to 325 s | Slow, the meta leader, **this one**, slow | Two shares, while the meta leader was 35 to 41% idle | It sent four Raft snapshots. |
| The long pin, 580 to 655 s | The meta leader, **this one**, slow, slow | Two shares. Both slow nodes were sound by then, and on a probation of two minutes. | A host took 44% of another node. |
| The long pin, 940 to 985 s | Four slow nodes and the meta leader led nothing | Each other node had 1.45 shares. | A host took 20 to 42% of one for 40 s. It was not marked, since the four marks had doubled the limit. |

We had written that the third had no slow host. That came from too coarse a look at the samples.
So each rule that spares a node, though right by itself, had loaded its neighbours, and nothing lay between leading a full share and leading nothing. Over a quarter of all transactions need any one leader.

**Wrong guesses.** We first suspected the hottest range's locks, and then the sweep of verdicts, which ended 2 s before the third stretch. The sweep does little work, and the host had begun 15 s before it.
With a hot leader stopped for a second, 8 local nodes were back at their usual latency within 2 s. What filled on the loaded nodes was [their queue of entries to apply](apply-workers.md).

## The rules

| Rule | By itself, in the planner's model of that ring |
|---|---|
| A node's *level* is what it leads, over what its host leaves it. Each stolen tenth of its CPU after the first costs it 15%, since its work as a follower stays. | With 35% stolen, it gives up between a fifth and a half of its ranges. It used to keep all until it was marked. |
| The meta group weighs 1.2 usual shares, and no longer more than all ranges. Its leader takes only light ranges, and gives them back without a margin. | The node between it and two slow ones leads 67 ranges, where it led 84. A share is 39. |
| The margin for a move counts from the highest level that could pass ranges along, and is a tenth. It was an eighth at each step round the ring. | With two slow nodes, the busiest leads 55, where it led 59. Evenly, each would have 48. |
| A theft shows after two readings, which is 4 s, and fades as slowly as before. | Half of the CPU reads as 45% by then, where it was under 25%. |
| A theft marks a node at three tenths over twice the usual share, and not two. | Of the 15 marks for theft in those nights, the five under 0.33 came with mean stalls of 0.7 to 4 ms. They moved the meta leader twice. |
| Beside another slow node, a probation is one step shorter. It still grows sixfold. | Those two sound nodes would have led again after 20 s. |

The figures 15%, 1.2 and three tenths were chosen from those samples, and not tuned. On machines, nodes then led from 2 to 86 ranges, by and large as their hosts allowed. **No two nights had hosts enough alike to show what that gains.**

## What lost

| Option | Against |
|---|---|
| Steps along a chain at any gap of one and a half ranges | The busiest led 54, but noise of 15% in the loads still moved a leader about every 25 plans after 600 of them. |
| Moving the meta leader away from slow neighbours | Not built. It stops every commit for an election, and its successor's neighbours then take over its ranges. |
| Ending a probation whenever a neighbour is overloaded | Not built. A node that its own load makes slow would come and go every 20 s. |
| Quotas of CPU as a model of the machines | With 0.3 of a core each, 16 local nodes showed the double share, but write p99 swung from 120 to 1,500 ms with no fault. |

## What is left

Two slow nodes next to each other on the ring still leave each of their neighbours a share that only it can lead. A node that is short of anything but stolen CPU keeps its share until it is marked.
It can even be given more, since its ranges' loads fall while their requests wait. One such node went from 65 ranges to 78. Nodes' read p99 is too noisy to stop that by, so they would have to report their queues.

At times every node's read p99 was about 300 ms at once, perhaps because several of the meta group's voters were short of CPU. Each read hears from a majority of those, and no rule moves that group's votes off slow nodes. We did not confirm that cause.

## A link whose delay varies

A node's link was judged by its least round trip in 3 s. With delays spread from 0 to 80 ms, that was over the limit in only about half of the windows, so `whole.TestANodeBehindASlowLinkIsMarkedAsSlow` failed once in about 200 runs.
It is now the third least. The mark came in the first window in 58 runs of 60, against 32.
