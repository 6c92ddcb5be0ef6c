"""A client for the documents, batches, listings and feeds of one site of Decant."""

from ._batch import Result
from ._client import Decant
from ._documents import Document, Documents, Listing, Page
from ._errors import DecantError, Refused, Unanswered
from ._feed import Change, Changes, Feed
from ._json import Json
from ._numbers import ExactNumber
from ._op import Op

__all__ = [
    "Change",
    "Changes",
    "Decant",
    "DecantError",
    "Document",
    "Documents",
    "ExactNumber",
    "Feed",
    "Json",
    "Listing",
    "Op",
    "Page",
    "Refused",
    "Result",
    "Unanswered",
]
