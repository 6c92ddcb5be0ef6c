# A thousand machines again

**The questions, which one machine cannot answer.** Do the costs of a request and of a moved row stay flat from [the cell](4361-where-the-time-goes-after-the-first-changes.md) to four sites of 250 small machines, with 600 servers and 70,000 tables? Why did a row cost double [on 500](2160-a-thousand-machines.md), and do slow machines still collapse? Where does the time of the week's 5,000 moves go there, and how soon do moves end after a cut and after a lag? One machine holds neither 1,500 JVMs under load nor their packets' cost.
