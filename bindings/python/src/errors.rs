//! The library's errors as the exceptions of `holdfast/_errors.py`.

use holdfast::Error;
use pyo3::{PyErr, import_exception};

import_exception!(holdfast._errors, Conflict);
import_exception!(holdfast._errors, Denied);
import_exception!(holdfast._errors, Expired);
import_exception!(holdfast._errors, Fenced);
import_exception!(holdfast._errors, Forgotten);
import_exception!(holdfast._errors, Invalid);
import_exception!(holdfast._errors, Lapsed);
import_exception!(holdfast._errors, NoSpace);
import_exception!(holdfast._errors, OutsideTry);
import_exception!(holdfast._errors, Unavailable);
import_exception!(holdfast._errors, Unknown);

pub fn raise(error: Error) -> PyErr {
    let text = error.to_string();
    match error {
        Error::Conflict(_) => Conflict::new_err(text),
        Error::Fenced => Fenced::new_err(text),
        Error::Unavailable(_) => Unavailable::new_err(text),
        Error::Unknown => Unknown::new_err(text),
        Error::Invalid(_) | Error::Cancelled => Invalid::new_err(text),
        Error::NoSpace(_) => NoSpace::new_err(text),
        Error::Denied(_) => Denied::new_err(text),
        Error::Expired => Expired::new_err(text),
        Error::Lapsed => Lapsed::new_err(text),
        Error::Forgotten => Forgotten::new_err(text),
    }
}
