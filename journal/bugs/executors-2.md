# executors-2: an audit called a true set-aside folder bad

A model tester found it on real processes. It found no snapshot to replay the folder from, and checked no entry.

Fixed. The fix belongs to [coopers-4](coopers-4.md).
