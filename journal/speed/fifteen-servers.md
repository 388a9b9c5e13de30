# Fifteen servers

*A twelfth of the peak, with its faults.*

2027-01-08. The peak puts 6,944 writes a second and 1.67 million users on each set of five servers, which [five can carry](five-servers-through-gateways.md). One machine cannot offer three such sets their load.
So two questions need fifteen real servers. Does an operation cost more once a gateway's calls spread over several nodes? And at that load, does anybody fail when a machine dies, or a region goes dark and returns?
