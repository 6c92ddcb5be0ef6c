# 2390. The figures of 0.5.0

Every run here had a fresh virtual machine of 32 cores that ran nothing else. Its host had other tenants: "stolen" is the time for which its cores waited for the host's, added up over the run.
