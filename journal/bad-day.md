# The whole customer, on a bad day

## The question

Does a cluster with 3,000 hosts and 120,000 sessions meet the goals of `bench recovery`, and if not, what bounds it? Every earlier run shared its cores with other work, at a load of over 100, so none could tell. One machine of 32 cores that runs nothing else is the smallest that can.
