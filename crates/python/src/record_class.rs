//! Builds instances of a frozen dataclass without its `__init__`, which costs several times as much
//! (`journal/python-binding.md`).

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::PyType;

use crate::conversion::PythonResult;

pub struct RecordClass {
    class: Py<PyType>,
    allocate: Py<PyAny>,
    /// The `__set__` of each field's slot.
    setters: Vec<Py<PyAny>>,
}

impl RecordClass {
    /// Fails unless `field_names` are exactly the fields of `class`, so that no slot stays empty.
    pub fn new(class: &Bound<'_, PyType>, field_names: &[&str]) -> PyResult<Self> {
        let fields = class.getattr("__dataclass_fields__")?;
        if fields.len()? != field_names.len() {
            return Err(PyTypeError::new_err(format!("expected the fields {field_names:?} in {class}")));
        }
        let get_setter = |name: &&str| Ok(class.getattr(name)?.getattr("__set__")?.unbind());
        Ok(Self {
            class: class.clone().unbind(),
            allocate: class.getattr("__new__")?.unbind(),
            setters: field_names.iter().map(get_setter).collect::<PyResult<_>>()?,
        })
    }

    /// `values` are in the order of the `field_names`.
    pub fn build_instance<'py>(&self, py: Python<'py>, values: &[Bound<'py, PyAny>]) -> PythonResult<'py> {
        let instance = self.allocate.bind(py).call1((&self.class,))?;
        for (setter, value) in self.setters.iter().zip(values) {
            setter.bind(py).call1((&instance, value))?;
        }
        Ok(instance)
    }
}
