# Where the time goes

One machine holds at most four workers of full size, and about 256 small ones. That leaves two questions for separate machines:

1. In the reference job at full size, on 256 machines, how far is a step from what the network allows, and which machines end last?
2. What breaks in a `Job` of 1,000 workers, through a real day's preemptions?
