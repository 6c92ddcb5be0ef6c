# `table list` failed on earlier servers

An outside test found that `decant table list` got 400 from a server of 0.2.0, which knows no `sizes`. The Java client now asks for such a page again without it, and the sizes show as `-`. That is page by page, as an upgrade mixes servers, and costs one more call for each page from an old one.

`DecantClientTest.aServerThatKnowsNoSizesStillListsItsTables` failed without the fix.
