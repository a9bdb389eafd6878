//! Evaluates functions for the rows of a batch. The optimizer cannot see into them.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::{
    ArrayRef, BinaryViewArray, BinaryViewBuilder, BooleanArray, Date32Array, Decimal128Array, Decimal256Array,
    Float64Array, Int32Array, Int64Array, IntervalMonthDayNanoArray, TimestampMicrosecondArray,
};
use datafusion::arrow::buffer::Buffer;
use datafusion::arrow::datatypes::DataType;
use datafusion::error::DataFusionError;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility};
use datafusion::scalar::ScalarValue;

use super::signatures::Function;
use super::value::Value;
use super::{fail, refuse};
use crate::error::Result;
use crate::limits::check_limits;

/// Nested calls that return `numeric` form one tree, so that each intermediate value keeps its own scale.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    /// The kernel's next argument, in depth-first order.
    Argument,
    Call(&'static Function, Vec<Operation>),
}

impl Operation {
    /// Pushes the arguments of this operation's function, or its one argument, onto `stack`.
    fn push_arguments<'a>(
        &self,
        inputs: &mut impl Iterator<Item = Result<Value<'a>>>,
        stack: &mut Vec<Value<'a>>,
    ) -> Result<()> {
        let Self::Call(_, operands) = self else {
            stack.extend(inputs.next().transpose()?);
            return Ok(());
        };
        for operand in operands {
            let start = stack.len();
            operand.push_arguments(inputs, stack)?;
            if let Self::Call(function, _) = operand {
                let result = match (function.evaluate)(&stack[start..])? {
                    Value::Numeric(number) => Value::Numeric(number),
                    _ => Value::Null,
                };
                stack.truncate(start);
                stack.push(result);
            }
        }
        Ok(())
    }
}

#[derive(Debug)]
pub struct Kernel {
    pub operation: Operation,
    return_type: DataType,
    name: String,
    signature: Signature,
    memory_pool: Arc<dyn MemoryPool>,
}

impl Kernel {
    /// [`Operation::Argument`] alone converts a value to another representation of its type, without losing a digit.
    pub fn new(operation: Operation, return_type: DataType, memory_pool: Arc<dyn MemoryPool>) -> Self {
        // DataFusion takes two calls with the same name and arguments for one in some places.
        let name = format!("{} as {return_type}", describe_operation(&operation));
        Self { operation, return_type, name, signature: Signature::variadic_any(Volatility::Immutable), memory_pool }
    }

    /// The result of a function gets the scale of its value. `None` if that exceeds every type, or is not known.
    pub fn evaluate_constant(&self, arguments: &[ArrayRef]) -> Result<Option<ScalarValue>> {
        let mut constant = None;
        self.evaluate_row(arguments, 0, &mut Vec::new(), &mut |value| {
            constant = match self.operation {
                Operation::Argument => Some(convert_to_scalar(value, &self.return_type)?),
                Operation::Call(..) => create_scalar(value, self.return_type.clone()).ok(),
            };
            Ok(())
        })?;
        Ok(constant)
    }

    /// An array of one value stands for every row.
    fn evaluate_row<'a>(
        &self,
        arguments: &'a [ArrayRef],
        row_index: usize,
        stack: &mut Vec<Value<'a>>,
        append: Append<'_>,
    ) -> Result<()> {
        let mut inputs = arguments.iter().map(|array| Value::read(array, row_index.min(array.len() - 1)));
        stack.clear();
        self.operation.push_arguments(&mut inputs, stack)?;
        match &self.operation {
            Operation::Argument => append(&stack[0]),
            Operation::Call(function, _) => append(&(function.evaluate)(stack)?),
        }
    }
}

fn describe_operation(operation: &Operation) -> String {
    match operation {
        Operation::Argument => "_".to_owned(),
        Operation::Call(function, operands) => {
            super::format_signature(function.name, operands.iter().map(describe_operation))
        }
    }
}

impl PartialEq for Kernel {
    fn eq(&self, other: &Self) -> bool {
        (&self.operation, &self.return_type) == (&other.operation, &other.return_type)
    }
}

impl Eq for Kernel {}

impl Hash for Kernel {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl ScalarUDFImpl for Kernel {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType, DataFusionError> {
        // Every pass of the planner asks for it.
        check_limits()?;
        Ok(self.return_type.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue, DataFusionError> {
        let arguments = call.args.into_iter().map(|argument| argument.into_array(1)).collect::<Result<Vec<_>, _>>()?;
        let (mut stack, reserve) = (Vec::new(), || MemoryConsumer::new(&self.name).register(&self.memory_pool));
        Ok(ColumnarValue::Array(build_array(&self.return_type, call.number_rows, Some(&reserve), |index, append| {
            self.evaluate_row(&arguments, index, &mut stack, append)
        })?))
    }
}

/// A `numeric` keeps its own scale, whatever that of `data_type` is.
pub fn create_scalar(value: &Value<'_>, data_type: DataType) -> Result<ScalarValue> {
    convert_to_scalar(value, &if let Value::Numeric(number) = value { number.get_type().to_arrow() } else { data_type })
}

fn convert_to_scalar(value: &Value<'_>, data_type: &DataType) -> Result<ScalarValue> {
    Ok(ScalarValue::try_from_array(&build_array(data_type, 1, None, |_, append| append(value))?, 0)?)
}

type Append<'a> = &'a mut dyn FnMut(&Value<'_>) -> Result<()>;

/// `produce_row` appends one value. Text and bytes are counted in a reservation for as long as any array shares them.
pub fn build_array(
    data_type: &DataType,
    row_count: usize,
    create_reservation: Option<&dyn Fn() -> MemoryReservation>,
    mut produce_row: impl FnMut(usize, Append<'_>) -> Result<()>,
) -> Result<ArrayRef> {
    let mut visit_rows = |append: Append<'_>| {
        (0..row_count).try_for_each(|index| check_limits().and_then(|()| produce_row(index, append)))
    };
    macro_rules! collect_values {
        ($array:ty, $pattern:pat => $element:expr) => {{
            let mut elements = Vec::with_capacity(row_count);
            visit_rows(&mut |value| {
                elements.push(match value {
                    $pattern => Some($element),
                    Value::Null => None,
                    _ => return fail(format!("{value:?} is not of the type {data_type}")),
                });
                Ok(())
            })?;
            <$array>::from(elements)
        }};
    }
    Ok(match data_type {
        DataType::Boolean => Arc::new(collect_values!(BooleanArray, Value::Boolean(boolean) => *boolean)),
        DataType::Int32 => Arc::new(collect_values!(Int32Array, Value::Integer(integer) => *integer)),
        DataType::Int64 => Arc::new(collect_values!(Int64Array, Value::Bigint(integer) => *integer)),
        DataType::Float64 => Arc::new(collect_values!(Float64Array, Value::Float(float) => *float)),
        DataType::Decimal128(precision, scale) => Arc::new(
            collect_values!(Decimal128Array, Value::Numeric(number) => number.to_mantissa(*precision, *scale)?.as_i128())
                .with_data_type(data_type.clone()),
        ),
        DataType::Decimal256(precision, scale) => Arc::new(
            collect_values!(Decimal256Array, Value::Numeric(number) => number.to_mantissa(*precision, *scale)?)
                .with_data_type(data_type.clone()),
        ),
        DataType::Date32 => Arc::new(collect_values!(Date32Array, Value::Date(date) => date.to_epoch_days())),
        DataType::Timestamp(..) => Arc::new(
            collect_values!(TimestampMicrosecondArray,
                Value::Timestamp(time) | Value::Timestamptz(time) => time.and_utc().timestamp_micros())
            .with_data_type(data_type.clone()),
        ),
        DataType::Interval(_) => Arc::new(collect_values!(IntervalMonthDayNanoArray, Value::Interval(span) => *span)),
        DataType::Utf8View | DataType::BinaryView => {
            let array = build_views(row_count, create_reservation.map(|create| create()), visit_rows)?;
            match data_type {
                DataType::Utf8View => Arc::new(array.to_string_view().map_err(DataFusionError::from)?),
                _ => Arc::new(array),
            }
        }
        _ => return refuse(format!("values of the type {data_type} are not supported")),
    })
}

struct ReservedBuffer {
    buffer: Buffer,
    _reservation: Arc<Option<MemoryReservation>>,
}

impl AsRef<[u8]> for ReservedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

fn build_views(
    row_count: usize,
    reservation: Option<MemoryReservation>,
    visit_rows: impl FnOnce(Append<'_>) -> Result<()>,
) -> Result<BinaryViewArray> {
    /// The pool is shared, so it is not asked for each value.
    const RESERVATION_STEP_BYTES: usize = 16 << 10;
    let (mut builder, mut byte_count) = (BinaryViewBuilder::with_capacity(row_count), 0);
    visit_rows(&mut |value| {
        let bytes = match value {
            Value::Text(text) => Some(text.as_bytes()),
            Value::Bytea(bytes) => Some(&bytes[..]),
            _ => None,
        };
        byte_count += bytes.map_or(0, <[u8]>::len);
        if let Some(reservation) = &reservation
            && byte_count > reservation.size() + RESERVATION_STEP_BYTES
        {
            reservation.try_resize(byte_count)?;
        }
        builder.append_option(bytes);
        Ok(())
    })?;
    let ((views, buffers, nulls), reservation) = (builder.finish().into_parts(), Arc::new(reservation));
    let buffers = buffers.iter().map(|buffer| {
        Buffer::from(bytes::Bytes::from_owner(ReservedBuffer {
            buffer: buffer.clone(),
            _reservation: reservation.clone(),
        }))
    });
    Ok(BinaryViewArray::try_new(views, Vec::from_iter(buffers), nulls).map_err(DataFusionError::from)?)
}
